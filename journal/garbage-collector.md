# The nodes' garbage collector

## Problem

Commit visibility had a p50 near 10 ms and a p99 above 200 ms. The GC log of a node on two CPUs showed why: during the
preload, G1 paused for 80 to 260 ms every second or two, in spite of `MaxGCPauseMillis=10`. Cached streams and unwritten
records survive a young collection, and two CPUs copy them slowly. G1 reacted by growing the heap to 8 GB, which made
the pauses longer. Such a pause also exceeds the peers' base failure timeout of 150 ms.

## Options

`saltgrove.toml --scale 0.1 --warmup 25 --duration 15` on six server CPUs of an otherwise idle VM, one run each, at
32,600 appends/s. "Fixed" is `-Xms4g -Xmx4g -XX:+AlwaysPreTouch`.

| Collector | Heap | [Linger](append-linger.md) | Cores | Commit p50 by window, ms | Commit p99, ms |
| --- | --- | --- | --- | --- | --- |
| G1 | growing | no | 4.6 | 10, 7, 11 | 221 |
| ZGC | growing | yes | 5.0 | 121, 176, 36 | 1,020 |
| ZGC | fixed | no | 4.7 | 27, 8, 15 | 149 |
| ZGC | fixed | yes | 4.6 | 16, 16, 25 | 270 |
| Generational Shenandoah, huge pages, compact headers | fixed | yes | 5.0 | 156, 63, 14 | 594 |

A sixth run, with plain Shenandoah at scale 0.2, did not end within its 100 s timeout. In the runs with a fixed heap the
VM's CPUs waited 77 to 280 s in total for the host, against under 2 s in the others, so small differences mean nothing.

The guess that a concurrent collector alone would fix the tail was wrong:

- ZGC with a growing heap was the worst. The likely cause is the first touch of each page, on an event loop.
- The C2 compiler still took up to 56% of a CPU 45 s after the start. With the collector and compaction, up to five
  busy threads competed for two CPUs.

## Choice

ZGC with a soft heap limit of 1.5 times the stream memory, and with compiler and collector threads at nice 10. A fixed
heap was rejected because an idle node would hold 4 GB; with the soft limit a new node holds 204 MB. The limit cannot be
a launcher option, because the JVM does not start if it exceeds the maximum heap size.

Together with the linger, at scale 0.05 and in three alternating pairs, the commit p99 went from 140, 63 and 42 ms to
23, 32 and 34 ms, at the same CPU use. The two versions also differ in unrelated commits. The soft limit and the thread
priorities were not measured separately, nor was the final choice measured at scale 0.1.

One risk is open. `ingest.toml` at 100,000 appends/s went from a p99 of 92 ms to several seconds with nearly saturated
CPUs. A collector at low priority may fall behind there and stall allocations. No GC log or G1 run was taken to check.
