# The nodes' garbage collector

## Problem

Commit visibility had a p50 near 10 ms and a p99 above 200 ms. The GC log of a node on two CPUs showed why: during the
preload, G1 paused for 80 to 260 ms every second or two, in spite of `MaxGCPauseMillis=10`. Cached streams and unwritten
records survive a young collection, and two CPUs copy them slowly. G1 reacted by growing the heap to 8 GB, which made
the pauses longer. Such a pause also exceeds the peers' base failure timeout of 150 ms.

## Options

`saltgrove.toml --scale 0.1 --warmup 25 --duration 15` on six server CPUs of an otherwise idle VM, one run each, at
32,600 appends/s. "Fixed" is `-Xms4g -Xmx4g -XX:+AlwaysPreTouch`.

| Collector | Heap | [Linger](group-commit-pacing.md) | Cores | Commit p50 by window, ms | Commit p99, ms |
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

## First choice

ZGC with a soft heap limit of 1.5 times the stream memory, and with compiler and collector threads at nice 10. A fixed
heap was rejected because an idle node would hold 4 GB; with the soft limit a new node holds 204 MB. The limit cannot be
a launcher option, because the JVM does not start if it exceeds the maximum heap size.

Together with the linger, at scale 0.05 and in three alternating pairs, the commit p99 went from 140, 63 and 42 ms to
23, 32 and 34 ms, at the same CPU use. The two versions also differ in unrelated commits. The soft limit and the thread
priorities were not measured separately, nor was the final choice measured at scale 0.1.

## Second comparison

A dependent cache miss costs about 500 ns with 4 KiB pages on this VM, and the in-process shard benchmark ran 2.5 times
as fast on G1 with huge pages as on ZGC. ZGC's heap is shared memory, which gets no huge pages by default. The guess was
that a collector with huge pages would save much of a node's CPU. It did not.

Commit `202ed29`, 25 s of warm-up and 20 s measured, six server CPUs. The three variants ran at the same time on
separate CPUs of an otherwise idle VM, three times. The ingest runs were invalid through generator lag, so only their
CPU is given. In the first Saltgrove run the VM waited long for its host's CPUs.

| Options | Saltgrove 0.1, µs per append | Its commit p99, ms | Ingest at 200,000/s, µs per append |
| --- | --- | --- | --- |
| ZGC, compiler at nice 10 | 108, 98, 98 | 144, 33, 68 | 20.1, 19.9, 18.9 |
| ZGC, compact headers | 105, 98, 96 | 96, 68, 35 | 19.8, 20.1, 19.4 |
| Generational Shenandoah, huge pages, compact headers, compiler at nice 10 | timed out in the read-back, 100, 100 | none, 33, 37 | 21.1, 19.8, 19.8 |

G1 with a 32 MB young generation, huge pages and a tenuring threshold of 1 was tried once on a shared machine. A third
of the young generation survived, so pauses took 12 to 55 ms, several times a second.

## Choice

ZGC with compact headers and a soft limit of twice the stream memory. Thread priorities are gone: they showed no gain,
and the JVM warns about them at every start without root.
