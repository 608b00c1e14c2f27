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
usually a young one, so it counts old garbage as live. That was our guess. In a separate run at
scale 0.2, one node's heap after a full collection was 59, 67 and 68 MB after one, five and six minutes.

## Each part by itself

A fourth run, at `7ddf161`, recorded the parts separately. Its growth was 1.04, so the 1.26 was not reproduced. Nor did a
10 s pause of all processes cause a lasting step in a shorter run.

| Part of one node | Course |
| --- | --- |
| Reachable heap, by class histogram | 47 MB after 7 minutes, 53 MB at the end |
| Resident native memory | 175 to 240 MiB. Flat on two nodes, and 25 MiB higher on the third after 15 minutes |
| Direct buffers, class metadata and compiled code, within that | 74 MiB, then 76 |
| Heap after the latest ZGC cycle | Between 110 and 330 MiB, changing by up to 100 from one cycle to the next |

The workload's limit is defined on the live heap, but the figure was the last row. It counts partly filled pages and whatever
is allocated during a cycle, so it is two to seven times the live heap, and its noise exceeds the limit. The guess about
young cycles was wrong for this run: all but one or two cycles per node were full ones.

The reachable heap grew in byte arrays. In a dump from another run, the large ones were free slabs (17 MiB) and the cache
of decoded blocks (6 of its 8 MiB), which this load fills slowly. Both are bounded.

## With the live heap

Since `127bd83` the figure is a class histogram's total plus resident native memory. It is about a third smaller, so the same
15% allows fewer leaked bytes. The resident size is [a separate problem](heap-size.md), and stays near 0.7 GiB per node.

| Version | Memory growth | Disk growth | Verdict, always without a violation |
| --- | --- | --- | --- |
| Near `c974980` | 1.062 | 1.014 | Invalid: generator lag of 60 ms on oversubscribed CPUs |
| `dd829d6`, at a raised priority on those CPUs | 1.045 | 1.012 | Passed |
| `1339da4`, likewise | 1.049 | 1.010 | Passed |

## Without a pause

The class histogram stopped each loaded node for 0.6 to 1 s every 13 s. That caused about 170 leader changes per shard in
25 minutes, and no report showed them. The report now lists each new term, and counts those that no server event explains.

| Option | Result |
| --- | --- |
| Class histogram | Exact, but it pauses the node for a time that grows with the heap |
| Heap after the latest collection | No pause, but too noisy (see above). With a large heap, that collection may also be minutes old |
| A requested concurrent collection, less what was allocated during it | Chosen |

The chosen figure still includes the garbage in regions that the collector finds too full to evacuate. With 100 MiB reachable
and 100 MiB of garbage in an 8 GiB heap on JDK 25, it was 127 MiB with Shenandoah and 137 MiB with ZGC.

In a soak of 120 s at scale 0.05 with Shenandoah, on oversubscribed CPUs, the median collector pause was 0.12 to 0.14 ms and the longest
41 ms. There was no election. The heap after the last three cycles was 74 to 89 MiB per node, in a total of about 385 MiB.
The 30-minute soak has not been repeated with this figure.

Native memory used to be `RssAnon` less the committed heap, which gives 0 when most of that heap is untouched. It is now the
anonymous memory of the mappings outside the heap's address range. A direct buffer of 64 MiB, allocated beside 200 MiB of
arrays, raised it by 58 MiB with Shenandoah, and by 64 MiB with ZGC, G1, Parallel and Serial.

## Results of the tests of bounded state

| Case | Test | Measured |
| --- | --- | --- |
| One million attempts over 10,000 runs; the first epoch stays refused | `BoundedStateTest`, `BoundedMemoryTest` | Live heap of 15.3 MiB after a tenth, 16.4 at the end |
| 100,000 child producers on one stream | The same | 14.0 and 15.6 MiB |
| 1,000 readers stop reading during 1 GB, then get every record. Two nodes pause for 1 s meanwhile | `BoundedMemoryTest` | 41.6 MiB halfway, 42.7 at the end |
| 200 stalled readers of 4 MiB records, one reader of 100 large streams, and 10,000 opens beside 1,024 prepared attempts | `ResponseMemoryTest` | Served with a heap of 384 MiB |
| Three million idle streams, through a power loss and a rebuild | `widening/restart-3m.toml --duration 300` | The whole node's live heap and native memory are 68 to 91 B per stream. No violation |
| Streams open and close for 30 minutes, with a retention of 30 s | `soak.toml` at scale 0.1 | Memory grew by 4.9% and disk by 1.0%, against limits of 15% |

These tests ran on oversubscribed CPUs. The run with three million streams missed its latency limits there, and was invalid
because its generator lagged.
