# Retries kept the activities of failed runs that had no headers

An independent model-run test found it.

**Symptom.** A run that was started with the plugin and executed without it failed three times. The stream had all four answers.

**Cause.** An activity without a header writes with the run 0, and only a redirect adds the run's number. A fork's first run has no redirect, so its commits looked like those of an earlier run.

**Fix.** Such an activity's task is its schedule time. `Survivors` counts it toward the base run if that time is not before the base run's first event, which a reset run has a copy of.

**Limit.** Both times come from one Temporal history shard. A move of that shard between the two events, to a host whose clock is behind by more than their distance, would discard an earlier run's activity.

**Test.** `ForkTest.forksOfAForkDiscardItsActivitiesWithoutHeaders`.
