# JIT compilation after a start

## Problem

A restarted node takes its full load within seconds. On two CPUs, C2 then competes with the event loops: per-thread CPU
times showed 15 s of C2 time per node in the first 50 s.

## Options

`ingest.toml --scale 0.5 --warmup 15` at commit `8e97637`, three nodes on two CPUs each, on a shared machine, one run
each. CPU is the sum over the nodes. The last column is the shard and I/O loops between 40 and 50 s after the start.

| Options | C2 CPU in the first 50 s | Event loops, cores |
| --- | --- | --- |
| ZGC | 47 s | 2.90 |
| ZGC, compiler and collector at nice 10 | 45 s | 2.99 |
| ZGC, compiler at nice 10, less inlining | 21 s | 2.94 |
| ZGC, C1 only | 0 | 3.45 |
| G1 with huge pages, compiler at nice 10 | 59 s | 2.38 |
| Generational Shenandoah with huge pages, compiler at nice 10, less inlining | 29 s | 3.04 |

"Less inlining" is `-XX:FreqInlineSize=100 -XX:InlineSmallCode=1000 -XX:MaxInlineLevel=8`.

## Choice

Less inlining. It halves the compiler's work, and the event loops cost the same within the noise.
