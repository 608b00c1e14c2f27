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
