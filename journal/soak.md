# Memory over 30 minutes

## Problem

Streams that open, close and expire must leave nothing behind. `soak.toml` compares the last fifth of a 30-minute run with
the second fifth. Each run below had scale 0.1 on a shared machine: 1,585 appends/s and about 165,000 streams. None had a violation.

| Store | Memory growth | Disk growth |
| --- | --- | --- |
| Records in RocksDB, at `8e97637` | 1.08 | 1.02 |
| Records in segment files, at `202ed29` | **1.32**, against a limit of 1.15 | 1.03 |
| A smaller block cache that drops the blocks of deleted files, at `9ded139` | **1.26** | 1.06 |

The second run looked like a leak of about 1 KB per stream and node. RocksDB's own statistics showed that a database of
14 MB had filled a block cache of 128 MB, over more than ten minutes, with blocks of files that compaction had deleted. While
records were in RocksDB, they probably filled the cache before the measurement began.

That was not the whole cause. In the third run the cache held 5 MB, and the three nodes still went from 1.1 to 1.5 GB, in
steps at the times when the machine starved them for 10 s. The figure is the heap after the latest ZGC cycle, which is
usually a young one, so it counts old garbage as live. That is the likely cause, and is not confirmed. In a separate run at
scale 0.2, one node's heap after a full collection was 59, 67 and 68 MB after one, five and six minutes.
