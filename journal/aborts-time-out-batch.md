# A batch with aborts behind their commits timed out

**Found by** an independent model-run test of the [order of commits and aborts](resend-reorders-outcomes.md), on real processes.

**Symptom.** One HTTP batch had 2,000 tasks of one stream, each with an abort behind its commit. With an fsync delay of 2 ms, at most 612 committed
within the gateway's 5 s, and the rest got 503. No release has this bug.

**Cause.** `RequestPipeline` stopped at each such abort, so each task took a round trip.

**Fix.** Only the abort and the later commands of its task wait (`DeferredAborts`). If the commit succeeds, the pipeline answers the abort with `OUTCOME_CONFLICT`
itself, because the leader may have dropped that outcome by then. If the commit's refusal is final, it sends the abort. The same batch then took 0.2 to 0.4 s.

**Cost.** Commands of other tasks can overtake an abort whose commit is refused, so that abort can get `ALREADY_RESOLVED`.

**Limits.** A later command of the abort's own task, other than the same abort, still stops the pipeline until the commit's result.

**Tests.** In `ResendOrderPropertiesTest`: `abortsBehindTheirCommitsTakeAtMostTwoRoundTrips` and `secondCommitDoesNotOvertakeADeferredAbort`.
