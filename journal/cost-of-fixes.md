# What the fixes of version 0.3.0 cost at a quarter of the load

```sh
bin/epochstream bench bench/workloads/saltgrove.toml --scale 0.25 --duration 45
```

Release 0.2.0 and commit `8e420ec5` alternated three times, on a VM with 32 AMD EPYC vCPUs that ran nothing else. All runs were valid
and had no violation. Latencies are p99 values in ms.

| Figure | Limit | 0.2.0 | `8e420ec5` |
| --- | --- | --- | --- |
| Server CPU per append, µs | | 40.5, 42.2, 43.4 | 45.0, 41.5, 41.3 |
| Commit visibility | 25 | 27.1, 20.6, 21.5 | 23.2, 23.7, 76.8 |
| Commit visibility in the worst window | 500 | 53.0, 27.1, 32.8 | 28.3, 35.8, 180.2 |
| Acknowledgement | 50 | 54.5, 47.9, 48.9 | 72.7, 49.7, 144.4 |
| Provisional record | 100 | 102.9, 93.7, 94.7 | 155.6, 94.2, 231.4 |
| Result | | Failed, passed, passed | Failed, passed, failed |

The CPU per append is unchanged, and latencies are higher and vary more. The likely cause is the [second fsync](bugs/log-end.md) per group commit:
the same comparison at `5ceab3fb`, before that fix, showed no difference. The workload does not run the Temporal plugins, so it
does not show their added round trip.
