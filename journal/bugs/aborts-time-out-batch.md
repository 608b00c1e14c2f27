# A batch with many aborts behind their commits times out

An independent model-run test of the [order of commits and aborts](resend-reorders-outcomes.md) showed it on real processes. 0.2.0 does not have it.

**Symptom.** One HTTP batch had 2,000 tasks of one stream, each with an abort behind its commit. With an fsync delay of 2 ms, at most 612 committed
within the gateway's 5 s, and the rest got 503.

**Cause.** `RequestPipeline` stops at each such abort, so each task takes a round trip.

**Tried and undone.** Only the abort's own task waited, and the pipeline itself refused an abort behind a successful commit. The batch then took 0.2 to 0.4 s.
A second model-run test found that other tasks overtook an abort whose commit was refused, and got `IN_DOUBT` without any fault. The change also took
quadratic time, and omitted its refusals from `outcome_conflicts_total`.

**Fix left to try.** Let an abort wait only while an earlier request of the pipeline has been refused for overload.

**Test.** `RequestPipelineTest.abortBehindItsCommitDelaysNoLaterTask`.

**Fixed** otherwise: [the leader orders the commands](../request-order.md), so an abort never waits for its commit.
