# Bulk reads during reconnects and rebuilds

## Problem

When 15,000 readers reconnect within 1 s, catch-up takes 1,384 ms at p99, against a limit of 500. A rebuild of 3 million
streams raised the ordinary streams' p99 to 37 ms.

Both are reads of stored records. A storm costs each node about 1.5 s of CPU in reads and 1.5 s in its loops, accept thread
and compilers, while it has one CPU to spare. Of a read, `pread` takes 19%, block decoding 18%, RocksDB's seek 11%, heap
growth 9% and opening the file 4%.

## Storm

`reconnect-storm.toml --scale 0.1` on a shared machine, one run each.

| Read threads | Catch-up p99, ms | Worst commit window, ms | Note |
| --- | --- | --- | --- |
| Four of the shared pool; two reads per shard (`8cafdbc`) | 1,769 | 481 | Invalid |
| Four of their own at nice 5, like the accept thread; six reads per shard (`d8c972c`) | 3,654 | 897 | With a profiler |
| Eight at nice 10, also on the reserved CPU; the accept thread at nice 0 (`22d5ac1`) | 1,909 | 234 | |

The second row confined the reads to the shard loop's CPU, while the reserved CPU had idle time. The last row protects
commits, but **catch-up did not improve**. It is bound by CPU, and would need about half the cost per reader.

A memory cache of recent segments was not built. It would save an estimated third of a read, but only for histories as young as
the benchmark's.

## Rebuild

`restart-3m.toml` on a shared machine, without the final read-back, one run each.

| Version | Ordinary p99 in the three windows of the copy, ms | The source's loops waited for a CPU |
| --- | --- | --- |
| `e26df5d`, with a profiler | 82, 20, 25 | 16 to 23% of the time |
| Near `22d5ac1` | 20, 17, 26 | 6 to 12% |

The second version also takes each snapshot from the shard's leader, which spreads the reads over two nodes, so the gain is
not that of the priority alone. In that run the window of the disk's loss had 43 ms, and a window 10 s after the earlier
restart had 37 ms.
