# A deleted stream without records: a failed attempt

An independent model-run test of the Temporal plugins saw a deleted stream without records return, and `getStreamName` throw for an execution
that never had a stream. The bug is open.

**Cause.** Both cases leave the same histories and tombstones, because a tombstone has no owner.

**Attempt.** The tombstone of a closed stream kept its reference, and a new query and HTTP endpoint returned it. After a refused claim for an execution
without output, both plugins read it. Their own reference confirmed the refusal, and an earlier execution's lifted it.

**Why it was removed.** It only narrowed the bug: a tombstone has only the last owner, and only for the grace period. An exact answer would need state
for every deleted stream, without a bound. Another independent model-run test also found two regressions against 0.2.0:

| Regression | Cause |
| --- | --- |
| A reader got no end marker after an empty stream expired during its run | An expiry closes a stream before it deletes it, so the tombstone looked like that of a delete after the workflow's end |
| A reset run's deleted empty stream returned under the base name | The lookup stopped before the run's own tombstone, so an earlier execution's lifted the refusal |

No release had the row field, the query or the endpoint.

**Test.** `StreamOwnershipTest` and `temporal-ownership.test.js` have expected failures for both symptoms, and a case for each regression.

**Fixed since** by [computed streams](../thin-java-plugin.md). Each generation now has its own tombstone, so a delete concerns one execution. The expected failures became plain assertions.
