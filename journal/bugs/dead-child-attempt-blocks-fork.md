# A dead worker's attempt blocked a fork until its activity's timeout

An independent model-run test found it.

**Symptom.** A child's worker died between `prepare` and the completion. After a reset of the root, all writes failed until that activity timed out.

**Cause.** A seed waits for every prepared attempt, and only Temporal can decide one.

**Fix.** After 15 s the resolver fails that attempt by id, retryably. Temporal then has recorded either the failure or the completion.

**Cost.** A worker that was only paused for that long loses one attempt. That would fail an activity without further attempts, so its last one still blocks the fork until its timeout.

**Rejected.** Moving the prepared attempt to the new generation. The child's next task could open there first, unless the seed itself carried the attempt.

**Test.** `ForkTest.deadWorkersAttemptInASurvivingChildDoesNotBlockTheFork`.
