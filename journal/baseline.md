# The baseline

Later versions are measured against the tag `baseline`, commit `e5922ed7d894595bcfd84f2582c5b0db2b85d0bf`. It was the
first commit seen to pass the whole suite with the demo, the process kill test and the load generator in it. It already
has the built-in Raft core; `575581f` is the last commit with MicroRaft.

```sh
bin/epochstream bench bench/workloads/saltgrove.toml --scale 0.05
```

Three nodes pinned to six of 32 AMD EPYC virtual cores, one virtual disk, JDK 25, 7,500 SSE readers, 120 s measured.

| Figure | `baseline` | `575581f` | Limit |
| --- | --- | --- | --- |
| Violations | 0 | 0 | 0 |
| Appends/s | 19,095 | 18,865 | |
| Server cores used | 3.42 | 3.31 | 6 |
| Commit visibility p99, steady | 86.5 ms | 377 ms | 25 ms |
| Commit visibility p99, worst window | 168 ms | 852 ms | 500 ms |
| Provisional p99 | 63.5 ms | 295 ms | 100 ms |
| Append acknowledgement p99 | 71.7 ms | 283 ms | 50 ms |
| Generator lag p99 | 5.3 ms | 98 ms | 5 ms |

Each column is one run, made while builds and other tests occupied the host (load average 39 for the first). Both runs
are invalid, because the generator lagged by more than 5 ms, and both miss latency limits. The difference between the
columns is not evidence about the Raft cores: the generator's thread count and the host's load changed too. For a ratio,
run the baseline again, alternately with the candidate.

## On a quiet machine

Three valid runs of `baseline` with `--warmup 25 --duration 15`, on the same kind of machine with nothing else running.
None had a violation, and each missed at least one limit.

| Appends/s | Server cores | Commit p99 | Worst window | Provisional p99 |
| --- | --- | --- | --- | --- |
| 16,585 | 3.96 | 38.7 ms | 109 ms | 33.5 ms |
| 16,584 | 4.03 | 32.4 ms | 39.4 ms | 28.5 ms |
| 16,581 | 3.78 | 19.5 ms | 23.7 ms | 23.0 ms |

## Why not `575581f`

It was the first commit to run the command without a violation, but it lacks the demo, and the demo's first run found a
real fault: a cancelled cursor kept advancing, so a Java reader that resumed from it skipped records.

## Release 0.1.0

### Saltgrove

```sh
bin/epochstream bench bench/workloads/saltgrove.toml --scale 0.5 --machines 6
bin/epochstream bench bench/workloads/saltgrove.toml --scale 0.25 --threads 12
```

Each row is one valid, full-length run of commit `07f67ff`, on nodes with two CPUs each. **All three failed.**

| Scale | Appends/s | Server cores | Commit p99, ms | Of the slowest reader group | In the worst window | Acknowledgement p99 | Provisional p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.5 | 194,525 | 10.28 of 12 | 23.6 | 26.1 | 30 | 128 | 262 |
| 0.25 | 97,196 | 5.20 of 6 | 24.8 | 28.0 | 31 | 86 | 207 |
| 0.25, beside a test suite on other CPUs | 97,187 | 5.17 of 6 | 24.2 | 26.9 | 81 | 107 | 231 |
| Limit | | | | 25 | 500 | 50 | 100 |

The probable cause of the last two columns is that a [saturated node](../docs/delays.md#saturation) gives up those limits to keep commits fast.

#### Against the baseline

```sh
bin/epochstream bench bench/workloads/saltgrove.toml --scale 0.1 --threads 5 --warmup 40 --duration 20
```

That is 36,000 appends/s, 300,000 streams and 15,000 readers, for less time than the file's 60 s and 120 s. The `baseline`
tag (`e5922ed`) alternated with commit `417fb7b`, three times. Each run was valid.

| Version | Commit p99, ms | Worst window p99, ms | Provisional p99, ms | Server cores | Result |
| --- | --- | --- | --- | --- | --- |
| `baseline` | 89, 170, 119 | 121, 218, 135 | 83, 133, 110 | 4.47, 4.62, 4.59 | Failed |
| `417fb7b` | 13, 15, 14 | 14, 15, 15 | 65, 65, 65 | 2.48, 2.74, 2.79 | Passed |

By the medians, the commit p99 is 8.4 times lower, on 60% of the CPU.

### Faults

```sh
bin/epochstream bench bench/workloads/saltgrove-faults.toml --scale 0.15 --threads 12
```

One valid, full-length run of commit `22d5ac1` carried 59,000 appends/s on 3.4 of six cores, and **passed**. Its steady
commit p99 was 20.6 ms, its acknowledgement p99 37 ms and its provisional p99 43 ms.

| Worst window during | Commit p99, ms |
| --- | --- |
| The retry storm and the zombies | 58 |
| The power loss | 108 |
| That node's return | 187 |
| The pause | 179 |
| The partition | **244** |

![Latencies in each 5 s window of the fault run](../docs/images/fault-run.svg)

Two [shorter runs](saturation.md) on a shared machine had only the power loss. Their worst windows had 338 ms at
scale 0.2, and 2,802 ms at 0.25, where the nodes have no CPU to spare for a failure.

`retry-storm.toml` passed in two valid runs on twelve cores of a shared machine. Its 41,772 withdrawals reached their readers
with a p99 of 10 and 29 ms.
