# Two limits of the Temporal plugins, and two unexplained events

Earlier audits listed these. A model-run review checked each argument again. [undetected-resumption](undetected-resumption.md) removed a third.

| Limit | Why it remains | Expected failure |
| --- | --- | --- |
| Run order rests on `task_id` | A run has no ordinal, and a reset run copies its base run's start. A counter in the stream would order runs, but a failover can also undo a completion whose records readers have seen, which no order repairs | `StreamOwnershipTest` stores a higher run number, and the next run's write is refused |
| A retry or a reset shows steps again | Temporal has recorded both completions, and committed records are immutable. A new stream for each such run would end its readers' tails, and lack the steps before the reset point | `StreamOwnershipTest` |

## The listing that missed a prepared attempt

The guess in [promise-audit](../promise-audit.md) reproduces. In the set-up of `WorkerFailureTest`, six runs without a resolver listed the
attempt in all of 27,467 listings. In six runs beside another worker's resolver, it left the listing within 114 ms, and each time its record
was committed. So the listing was right in these runs.

## The outcome that took over 15 s

The delay in [lost-outcomes](../lost-outcomes.md) did not recur. In three runs of `saltgrove.toml` with `--scale 0.05 --warmup 15 --duration 90`,
`unreported_outcome_max_ms` was 3,228, 3,097 and 7,668. The machine was shared, so the runs were invalid as benchmarks, and their load was a
quarter of the original run's.
