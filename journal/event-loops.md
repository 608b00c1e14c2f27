# Event loops, delays and the collector

## Problem

Release 0.1.0 ran Saltgrove at 80 to 90% of its CPUs. The aim was one loop per core, constant delays, no affinity and no heap controller, at
no more than 0.65 times the CPU.

## The study before it

A profile of 0.1.0 on a busy machine gave 71 µs per append, of which 34 were in the kernel. Sends to readers took 10.4 µs, and acknowledgements 8.7.
An append allocated 4.1 KB. Experiments against a control of about 62 µs gave these results.

| Idea | µs per append | Verdict |
| --- | --- | --- |
| A skeleton with the same packets, one loop, state outside the heap, and no elections, HTTP, cold loads or compression | 24 to 29 | The only large gain |
| One leader for three nodes | 53 | Its failover took 1,401 ms instead of 305 |
| Followers that only log | 52 | No failover |
| Followers that apply every 50 ms | 0.3 less | No gain |
| Acknowledgements on demand | 4.4 less | Breaks their limit |
| Log rounds of 4 ms; a linger of 40 ms | 4.2 less; 1.9 less | Little margin |
| Readers steered to the leader; tails from the local replica, still encoded | 63; 66 | No gain on three nodes |
| ParallelGC | 54 | A commit p99 above 200 ms |
| Reno, or acknowledgements over UDP, in the skeleton | No less | No gain |

## Which loop serves the sockets

Each row has two runs of `saltgrove.toml --scale 0.25 --warmup 45 --duration 30` with a third of the idle streams, on three nodes with two CPUs each.
Two clusters ran at once on separate CPUs of an otherwise idle VM. In each first run the VM waited 150 to 335 s for its host, and in each second
run under 1 s, so the second runs count. Rounds were 3.1 ms. Without affinity, JVM options gave the background threads nice values of 5 to 8.

| Workers' sockets | Readers' sockets | Affinity | µs per append | Commit p99 of the second run's six windows, ms |
| --- | --- | --- | --- | --- |
| I/O loop | I/O loop | Yes | 58.5, 45.4 | 19 to 25 |
| I/O loop | I/O loop | No | 50.0, 46.3 | 26 to 137 |
| Both loops | I/O loop | No | 50.9, 44.5 | 33 to 187 |
| Both loops, on ZGC | I/O loop | No | 44.4, 44.4 | 46 to 136 |
| Shard loop | I/O loop | No | 48.2, 43.4 | 33 to 205 |
| Shard loop | Shard loop | No | 39.1, 39.4 | 42 to 286 |

One loop is the cheapest, partly because it is 88% busy and so batches more. It spends 16 µs per append in the kernel and 12 in Java. It cannot
pass until the Java part is about half of that, and it would have nothing left for a failure.

Two loops without affinity lose on latency. Each waits for a CPU 10 to 15% of the time, while the background threads wait less, although their
priority is lower. The scheduler apparently keeps both loops on one CPU for as long as a background thread runs on the other. The guess that nice
values would be enough was wrong.

**Choice:** the affinity stays, and so does the I/O loop on two or more CPUs. On one CPU the shard loop serves the sockets. On
`widening/base.toml` that took 1.71 cores instead of 1.99, in one pair of runs on a very busy machine.

### A second comparison

With [rounds in one phase](group-commit-pacing.md#one-phase-for-all-nodes), the two placements of the workers' sockets alternated three times on a quiet VM, each with and without
affinity at the same time. The reserved CPU went to the loop that served the workers. All had nice values from JVM options.

| Workers' sockets | Affinity | µs per append | Commit p99, ms | Runs passed |
| --- | --- | --- | --- | --- |
| I/O loop | Yes | 46.2, 43.7, 41.8 | 23, 21, 22 | 3 |
| I/O loop | No | 46.4, 42.8, 41.9 | 41, 39, 33 | 0 |
| Shard loop | Yes | 44.0, 41.4, 44.1 | 27, 25, 25 | 0 |
| Shard loop | No | 43.3, 41.9, 43.4 | 113, 141, 98 | 0 |

Running an append to completion on one loop saves at most 2%, and no variant passes without affinity.

The two placements also alternated at scale 0.5 on six machines with twelve nodes, through a retry storm, a power loss and a pause within 115 s. The worst windows
were 589, 317 and 387 ms with the workers on the I/O loop, and 892 and 806 ms on the shard loop. That variant's third run collapsed while the VM waited 215 s for its host.
Moving a third of the readers to the shard loop instead starved the compiler in one run. Two later runs, with a third and a fifth, ran side by side and both fell
14 to 15 s behind at the same time, either through the machine or through the same collection and compaction. Pacing the shard loop's polls saved no wake-up on `widening/base.toml`.

## Delays

The linger, the log round and the event hold now share `LoadMeter`. The old curve of the event hold reached only a quarter of its 40 ms at scale 0.25,
which is less than the gap between single tokens, so it saved no write there. The round grew from 1.6 to 2.5 ms. An attempt to measure each delay by switching it
within one run drowned in the machine's noise.

The merge window, the frame interval and the saturation level are still controllers, because ingest and the fault runs depend on them.

## The collector

Single runs at scale 0.18 on a shared machine, with both loops serving workers and no affinity:

| Collector | µs per append | Worst of 13 windows, ms |
| --- | --- | --- |
| ZGC with the heap controller | 70.3 | 684 |
| G1 with a young generation of 24 MB, no survivor space and huge pages | 64.6 | 125, but none below 62 |
| Shenandoah with huge pages and a pre-touched heap | 63.0 | 154 |

On the idle VM, ZGC and Shenandoah cost the same. Shenandoah was chosen because its heap grows without page faults on the loops: fewer than 30 per
second instead of 13,000, without pre-touching. A constant soft limit then replaces [the controller](heap-size.md).

Shenandoah gets huge pages only for memory that it commits at the start, unless the system enables them for all processes. With a small initial heap
its loops took 50,000 faults per second. The launcher therefore commits the whole heap, which takes no memory until it is used. A node that has returned
memory after five idle minutes gets small pages again. Generational Shenandoah was not tried again.

## Where the CPU goes now

The kernel takes about 47%: sends 26 to 29, receives 3, polls and wake-ups 6, and the log 3. No stage in Java exceeds 3%. Entries are still byte arrays,
and each replica decodes them into objects. [Pooling them saved no CPU](object-reuse.md), and the prefetchers stay.

## Against release 0.1.0

The first series alternated `6dd22e6` with the code of `7d2dbde`, before the store's changes, three times on an otherwise idle VM.

| Workload | Figure | 0.1.0 | New |
| --- | --- | --- | --- |
| `widening/base.toml` | Server cores | 2.18, 1.66, 1.82 | 1.06, 1.03, 1.29 |
| | Commit p99, ms | 10.4, 6.8, 7.7 | 12.4, 12.9, 13.4 |
| `saltgrove.toml --scale 0.25 --duration 60` | µs per append | 48.3, 48.6, 48.0 | 43.4, 53.5, 47.7 |
| | The generator's µs per append | 43.1, 44.7, 43.5 | 43.3, 54.5, 49.4 |
| | Worst window, ms | 20, 26, 25 | 36, 32, 29 |
| | Result | Passed, passed, failed | Passed, failed, failed |

That is no gain on Saltgrove. A later profile showed one probable cause: the shard loops spent 0.98 cores in the kernel instead of 0.25, much of it
below allocations. Few page faults are not cheap page faults, because this kind of VM must fetch each new huge page from its host, as
[an earlier attempt](heap-size.md#huge-pages-ahead-of-the-heap) had found. With less allocation, the heap was still growing towards its soft limit after
the warm-up. A collection every 30 s now ends the growth sooner. It also stopped an idle node from creeping past 256 MB.

A second series on `cf29cf1`, with that change and the store's, gave 45.1, 46.6 and 46.6 µs against 51.5, 49.7 and 51.0, or 0.91 times. The aim of 0.65 is far off.
The larger gain was under faults, where the worst window at scale 0.15 fell from 2,179, 303 and 281 ms to 188, 202 and 152. The series does not separate
the changes. Longer delays cost about 3 ms of commit p99 and 25 to 45 ms of provisional p99.

The first series' ingest trials had too short a timeout. Only one finished, on the new code: 600,000 appends/s at 5.1 µs each, with a worst window of 135 ms.

`saltgrove-faults.toml --scale 0.5 --machines 6` was started once for each version, on 28 CPUs of another VM. Both saturated their twelve cores during
the warm-up, with windows of over 10 s, and were stopped. The new log of late requests showed opens that waited for seconds after `OVERLOADED`.
The limit on new attempts may therefore be what once made a sixth of the appends wait for 16 s, since an attempt's records wait for its open.
