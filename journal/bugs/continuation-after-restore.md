# Forks, fences and end markers after a restore

An independent model-run test found these on real processes, with Temporal and the HTTP writer API.

| Symptom | Cause | State |
| --- | --- | --- |
| A task that the backup had committed commits again in the continuation | A stream dropped its fences at its end, and the continuation has none | Fixed for generations, which now keep them. `GenerationLossTest` has the case. Open for plain names |
| A reset or retry yields a generation that lacks lost records, but ends with `completed` | `ForkSeeder` sends the fork's time instead of the chain's, and `SeedPlanner` can raise it | Open |
| After a reset or retry, the conversation repeats records from before the backup, or never discards them | `SeedPlanner` lists the commits of only the last generation, which is the continuation | Open |
| A workflow that writes nothing after the restore leaves a reader of its continuation waiting | Not examined | Open |
| A name that was only created in advance ends with `data-lost`, and hides its later generations | By the code, a stream that may lack commits is not adopted | Open |
| Two sequential activities appear in reverse order in the conversation | The old generation's prepared attempt does not block the continuation | Open |
| A name within about 16 bytes of the limit gets 413 | The limit applies to the continuation's longer name | Open |
