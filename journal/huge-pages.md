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

## First choice

Small pages. They cost 5% more CPU, but the worst window matters more, and every restarted node grows its heap under load.

That did not last. With small pages, two later runs at scale 0.25 missed the steady limits, as the release did beside them. With huge pages, two runs on another VM passed.

## At half load

Commit `ac3ed327` ran Saltgrove at scale 0.5 on six machines, alone on a 32-core AMD VM, with 30% of the streams and tracing probes. The schedule had a retry storm at 12 s, a power loss
from 25 to 45 s, and a pause from 85 to 93 s. The two variants alternated, and no run reported a violation. Figures are the commit p99 of each phase's worst window, in ms.

| Heap | The VM's wait for its host, s | Cores before the storm | Storm | Power loss | After the restart | Pause | Its end |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Huge pages, `ShenandoahGarbageThreshold=80` | 97 | 11.0 | 1,044 | 1,810 | Infinite | Infinite | Infinite |
| | 4 | 9.8 | 324 | 180 | 301 | 610 | 344 |
| | 3 | 10.2 | 264 | 226 | 268 | 244 | 860 |
| Small pages | 164 | 10.9 | 1,237 | 1,147 | 34,341 | 21,496 | 16,908 |
| | 6 | 10.8 | 668 | 1,057 | 322 | 1,188 | 354 |
| | 9 | 10.6 | 504 | 582 | 4,391 | 1,057 | 140 |

On memory that the host had already backed, a script touched huge pages at 0.13 to 0.16 ms per MiB, and small ones at 0.38 to 0.43. An idle node takes 11 MB more.

## Choice

Huge pages with that threshold. Both variants collapsed in their first run on the VM, so small pages do not protect against a slow host. A cold ingest was not repeated.

- Touching the heap ahead in the background was not built. Java can only do that by allocating garbage, which never reaches the end of the heap that evacuation fills.
- The collector keeps nice 10. On a saturated node a cycle then took up to 8 s instead of 1 to 2 s, and its extra page faults now cost a third.
- The documentation had claimed that a node returns unused heap. It did not: Shenandoah turns that off if the initial heap is the maximum, which huge pages need.

## An earlier series against release 0.1.0

Commit `83d2b619`, with huge pages, alternated with release 0.1.0 three times. Two or three clusters ran at a time on separate CPUs, and Saltgrove had
`--duration 60`. In each version's first run the VM waited over 600 s for its host, and in the others under 4 s.

| Load | Figure | `83d2b619` | Release 0.1.0 |
| --- | --- | --- | --- |
| Saltgrove at scale 0.25 | Server CPU per append, µs | 55.8 (invalid), 40.1, 38.9 | Timed out, 55.7, 48.9 |
| | Commit p99, ms | 133, 20, 19 | Timed out, 27, 18 |
| | Result | Failed, passed, passed | Timed out, failed, passed |
| The same with `--steer-readers` | Server CPU per append, µs | 56.6 (invalid), 39.9, 38.6. Each run missed a limit | |
| `widening/base.toml` | Server cores | 1.14, 0.84, 0.82 | 2.09, 1.77, 1.73 |
| | Commit p99, ms | 22, 17, 17 | 20, 9, 8 |
| `widening/one-record-attempts-30k.toml`, with `zipf_s = 0.2` | Server cores | 2.61, 1.92, 1.88 | 3.22, 2.55, 2.55 |
| | Commit p99, ms | 62, 32, 32 | 43, 19, 22 |
| `widening/large-records-4mib.toml` | Server cores | 1.34, 0.91, 0.92 | 2.18, 1.85, 1.79 |
| | Commit p99, ms | 38, 28, 28 | 43, 34, 27 |
| `bench/run-http plain 14600 appends`, third round | µs per append with a request for each | 311, 238, 236 | 526, 426, 405 |
| | µs per append from the TypeScript client | 104, 67, 80 | 103, 75, 68 |

Small loads save CPU by [batching more](../docs/delays.md), which adds latency. One-record attempts therefore missed the commit limit of 25 ms.

Fenced Valkey took 51.6, 46.9 and 43.3 µs per append of Saltgrove in that series, without provisional readers or HTTP. Its commit p99 was 305, 54 and 47 ms.

`bench/run-secured tls 14600 bench/workloads/saltgrove.toml --scale 0.03 --warmup 35 --duration 15` carried 10,700 appends/s on 2.55, 1.98 and 1.92 cores, against 4.81, 3.92 and 4.10 for
release 0.1.0. Fixed costs dominate at this load. In that release, TLS took 1.04 to 1.12 times the CPU of plain connections, and tokens alone added nothing measurable.
Commit `a7ac559d` stored 1.5 bytes on disk per payload byte, over all replicas.
