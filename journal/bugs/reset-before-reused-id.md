# A reader kept a discarded run's records if the id was reused soon after a reset

An independent model-run test found it.

**Symptom.** An earlier run was reset, and the reset run was terminated and replaced before any check. The stream ended as `terminated`, without `superseded`.

**Cause.** Temporal names the reset run only in its base run, which preceded the stream's last writer.

**Fix.** If the search ends at a run that Temporal's resetter has terminated, `StreamEnds` finds the reset run in the listing. It waits up to 2 minutes for that to appear.

**Test.** `ForkTest.readerFollowsTheResetOfAnEarlierRunAfterTheIdIsReused`.
