# The fixes of version 0.3.0 had no measurable cost at a quarter of the load

```sh
bin/epochstream bench bench/workloads/saltgrove.toml --scale 0.25 --duration 45
```

Release 0.2.0 and commit `5ceab3fb` alternated three times, on a VM with 32 AMD EPYC vCPUs that ran nothing else. All runs were valid
and had no violation. Later fixes to replication, connections and storage were not measured. Latencies are p99 values in ms.

| Figure | Limit | 0.2.0 | `5ceab3fb` |
| --- | --- | --- | --- |
| Server CPU per append, µs | | 39.5, 44.8, 41.9 | 39.6, 40.7, 41.9 |
| Commit visibility | 25 | 22.0, 24.2, 21.9 | 20.7, 22.7, 22.7 |
| Commit visibility in the worst window | 500 | 32.6, 35.8, 36.9 | 26.5, 29.8, 36.1 |
| Acknowledgement | 50 | 48.9, 57.6, 48.9 | 48.4, 53.0, 50.4 |
| Provisional record | 100 | 93.7, 144.4, 94.2 | 94.2, 99.3, 95.2 |
| Result | | Failed, failed, passed | Passed, failed, failed |

The first run of 0.2.0 failed on its idle readers' commit visibility, of 25.1 ms. The workload does not run the Temporal plugins, so it
does not show their added round trip.
