# Removing the thread governor

## Problem

Since `9ce3fcd`, a busy node ran its collector, compiler and store threads in Linux's idle scheduling class
([node-threads.md](node-threads.md#background-threads)). It sampled `/proc` five times a second, and ran `chrt` to take
the threads back when they starved. The way back needs `CAP_SYS_NICE` or a raised `RLIMIT_NICE`. All benchmarks had run
as root, so they described a node that an ordinary user does not get.

## What it gained

`saltgrove.toml --scale 0.1 --warmup 30 --duration 30` at `0ac07d2`, on six server CPUs. The three variants ran at the same
time on an otherwise idle 32-vCPU machine, three times, with rotated CPUs. All runs were valid, had no violation, and took
2.9 to 3.2 cores.

| Background threads | Steady commit p99, limit 25 ms | Worst window, ms | Runs that met every limit |
| --- | --- | --- | --- |
| Idle class, by the governor | 16.1, 14.9, 20.6 | 18, 19, 26 | 3 |
| Unchanged | 22.3, 21.3, 29.8 | 30, 27, 53 | 2 |
| Nice 19 and `SCHED_BATCH` | 21.4, 16.9, 25.6 | 38, 29, 40 | 1 |

## Options without privilege

| Option | Assessment |
| --- | --- |
| Enter the idle class and stay there | Not built. If another process fills the CPUs, a collector thread gets 0.3% of one, and a safepoint waits for that thread |
| Nice 19 | The same risk at 1.5%. It gained half as much in the p99, and nothing in the worst window |
| Nice 10 | No gain in [earlier runs](garbage-collector.md#second-comparison) |
| Collect less often | Kept; see [heap-size.md](heap-size.md) |

## Choice

The governor is removed, at a cost of 6 to 9 ms in that p99. Besides needing privilege, it was unstable near saturation: at
scale 0.25 on a shared machine, two of five runs with the idle class collapsed during warm-up. The starved compiler left
the event loops slow, and the slow loops starved it further.

An idle node also loses the timer slack of ZGC's director thread, which had [saved 0.5% of a core](idle-cpu.md).
