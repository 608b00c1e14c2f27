# Huge pages for the heap

## Problem

Three stalls had one cause. `one-record-attempts-30k` and `heavy-writer-40mb` stalled for most of a second in their first loaded collection,
and a new cluster fell 19 s behind on ingest. We first suspected the log's fsync, [longer write batches](write-batch-length.md) and the collector's low priority.

A trace showed fsyncs of 2 to 5 ms during the stall. A profile of the cold ingest had 12% of all CPU in the kernel's clearing of pages, and half of the shard loops'
time in the kernel. This kind of VM apparently fetches each new huge page from its host, and an evacuation touches about 75 of them in a row.

## Measurements

Single runs on a busy machine, with three nodes of two CPUs:

| Load | Figure | Huge pages | Small pages | Release 0.1.0 |
| --- | --- | --- | --- | --- |
| `heavy-writer-40mb` | Commit p99 in the window of the collection, ms | 729 | 75 | |
| `one-record-attempts-30k` | The same | 856 | 181 | |
| `ingest.toml --rate 650000`, without a ramp | Largest backlog, s | 18.9 | 7.8 | 6.8 |
| Saltgrove at scale 0.22, one node each in one cluster | Longest wait for the shard loop, ms | 228 | 27 | |
| Saltgrove at scale 0.25, side by side | Worst window, ms | 164 | 81 | |
| | Steady commit p99, ms | 69 | 32 | |
| | µs per append | 47.5 | 49.8 | |

Both Saltgrove runs at scale 0.25 missed the steady limits, with I/O loops near 90%. With small pages, `one-record-attempts-30k` had 991 ms in its first warm-up window.
ZGC had a backlog of 9.2 s on the same ingest. Huge pages with `ShenandoahGarbageThreshold=80` had a longest wait of 59 ms.

## Choice

Small pages. They cost 5% more CPU, but the worst window matters more, and every restarted node grows its heap under load.

The choice is not settled. With small pages, two later runs at scale 0.25 missed the steady limits, as the release did beside them. With huge pages, two runs on another VM passed.
