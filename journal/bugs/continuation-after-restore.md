# Forks, fences and end markers after a restore

An independent model-run test found these on real processes, with Temporal and the HTTP writer API. [Continuations](../continuations.md) has the design that fixed them.

| Symptom | Cause |
| --- | --- |
| A task that the backup had committed commits again in the continuation | A stream dropped its fences at its end, and the continuation has none |
| An attempt and its retry both commit, or a fenced epoch opens the continuation by its name | Each stream checked only its own fences and attempts |
| A reset or retry yields a generation that lacks lost records, but ends with `completed` | Only the fork's start time was compared with the loss, after `SeedPlanner` had raised it to the alias's |
| After a reset or retry, the conversation repeats records from before the backup, or never discards them | `SeedPlanner` listed the commits of only the last generation, which is the continuation |
| A workflow that writes nothing after the restore leaves a reader of its continuation waiting | Workers and the resolver closed only the old stream, which had ended |
| A name that was only created in advance ends with `data-lost`, and hides its later generations | A stream that may lack commits was not adopted |
| Two sequential activities appear in reverse order in the conversation | The old generation's prepared attempt did not block the continuation |
| A name within about 16 bytes of the limit gets 413 | The limit applied to the continuation's longer name |

**Tests.** `GenerationLossTest`, `ContinuationFencesTest`, `RandomizedLossTest`, `ContinuationNameTest`, and the resolver's `RestoreTest`.
