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

## Second attempt

`ingest.toml --rate 400000` on six server CPUs of a shared machine. The generator was late in every run, so only large
effects count. The backlog is the commit visibility p99 of the three warm-up windows. C2 is its CPU time on all nodes in
the first 20 s of load.

| Version | Options | Backlog, s | C2, s |
| --- | --- | --- | --- |
| Near `c974980` | Default | 2.3, 2.9, 0.4 | 20 |
| | JDK 25's AOT cache, trained for about a minute on the same workload | 2.4, 3.8, 5.5 | 18 |
| | No on-stack replacement, unrolling, vectorization, unswitching or peeling; five loop passes | 2.3, 4.7, 6.8 | 19 |
| | Huge pages through `MADV_COLLAPSE` | 3.0, 6.3, 9.8 | 18 |
| Near `9cdc40d` | Default, two runs | 2.1, 3.2, 3.3 and 1.6, 1.9, 0.4 | 19 |
| | C1 only | 2.0, 4.0, 6.2 | 0 |
| | A soft heap limit of 1.2 GB, to reuse pages | 1.9, 4.4, 7.0 | 18 |
| | `-Xms4g -XX:+AlwaysPreTouch`, two runs | 1.1, 0.3, 0.2 and 1.7, 1.8, 0.2 | 19 |

- **The AOT cache** holds classes and profiles, but no compiled methods, so C2 has the same work. It saved 0.5 s of a node's
  start. It would also need a training run for each JDK and build.
- **C2's time is spread evenly.** `-XX:+CITime` gave 1,972 methods, with 21% in register allocation, 20% in code emission,
  19% in parsing and 15% in loop optimizations. On-stack replacement was 4%.
- **Huge pages.** ZGC's heap is shared memory, which gets none by default, but `madvise(MADV_COLLAPSE)` needs no privilege. A
  throwaway native agent called it once a second. The warm shard loops fell from 1.8 to 1.5 cores, but copying 12 GB took
  48 s of CPU, during the warm-up.
- **Part of the warm-up is heap growth, not compilation.** A fresh MiB of shared memory costs 0.47 ms to commit and 0.45 ms to
  touch, on the allocating thread. At 190 MB/s that is 0.17 cores per node for 20 s. `MADV_POPULATE_WRITE` saved only 0.1 ms of it.

Only the pre-touched heap helped. It takes 4 GiB from an idle node, so it is [an option](../docs/monitoring.md#memory) and
not the default.

## The leader's code

At half load, the worst window of two quiet runs came 30 s after a restart, with 893 and 1,229 ms. The [warm-up](leadership-balance.md#the-warm-up) before
leadership returns compiles only what a follower runs. In a profile of the second after a restarted node's first handover, its shard loop spent 68 ms loading
classes and linking lambdas and 72 ms in the interpreter, and C1 took 264 ms beside it. Its second shard, 5 s later, cost nothing.

| Option | Assessment |
| --- | --- |
| Load the classes at the start | Not built: it links no lambda and compiles nothing |
| Lead for short trials | Not built: each is a stall of real requests |
| A temporary node in the same JVM | Not built: it needs a directory and an unauthenticated port, and logs like a real node |
| **A scratch shard in memory, behind real sessions, on its own thread** | Chosen. It runs once, and only on a node that has load and leads nothing |

The load stays below C2's thresholds, so that C2 still sees the profile of the real traffic. Saltgrove ran at scale 0.12 and 0.13 on three nodes with two CPUs, on a shared host:

| Version | Commit p99 of the window with a restarted node's first handover, ms | Longest stall of its shard loop, ms |
| --- | --- | --- |
| Before | 283; 277 on six nodes with one CPU | 128; 87 |
| After | 37, 38 and 27 | 32 |

The scratch shard has no Raft group, so about 50 classes and lambdas of elections and replication still load at the first handover, in 10 to 30 ms.
