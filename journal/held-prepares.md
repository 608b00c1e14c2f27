# Holding a prepare that overtakes a commit

## Problem

`widening/one-record-attempts-30k.toml` fell 30 s behind on nodes with idle CPU. Only its hottest streams did: the first has 106 sequential steps per second,
and each step waits for its `prepare`. A stream that is behind runs its steps without a pause, on different workers, so the next `prepare` races the previous `commit`.
When it won, it got `IN_DOUBT`, woke all four resolvers, and was resent after 10 ms. In an overloaded run, where all streams were behind, those refusals and the resolvers' pages
took 7% of the nodes' CPU. So a backlog made each step slower and more expensive.

## Options

| Option | Assessment |
| --- | --- |
| Wake the resolvers only for an attempt that has been idle for 50 ms | Not built. The step still takes three rounds, and under overload every attempt is that idle |
| Let the `prepare` succeed | Wrong: the earlier task may have completed, and must commit first |
| **The leader holds an `ordered` prepare until the stream's next outcome, for at most 10 ms** | Chosen. The two then share a log entry. A lost commit reaches the resolvers 10 ms later |

## Result

One run each, with three nodes of two CPUs on a shared VM, 35 s after the load began.

| | Refused at once | Held |
| --- | --- | --- |
| Growth of the commit p99, s per second | 0.54 | 0.33 |
| Steps per second of the hottest stream, derived from that | 49 | 71 |
| Server CPU per append, µs | 75.9 | 71.9 |

The second build also prefetched slightly more. The workload still fails. Its hottest stream needs 9.4 ms per step, and a step that misses the next [round](group-commit-pacing.md) takes at least 10.
We also tried to start the next round after half the interval whenever such a stream prepared. Rounds rose by half and the CPU by 6%, and the p99 still grew by 0.32 s per second.
The shared disk was slower in that one run. We did not keep it.
Release 0.1.0 [fell 24 s behind](unusual-loads.md#one-record-attempts-at-the-limit) on it too.
