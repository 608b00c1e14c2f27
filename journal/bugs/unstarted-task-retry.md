# A failed workflow task stayed undecided while its retry waited for a worker

**Symptom.** `PreparedFailuresTest.workflowTaskRecovers` timed out once under load. On two cores, three copies at once reproduced it, with 5 to 7 of 66 attempts left prepared.

**Cause.** A retried workflow task leaves no event, so the resolver compares the attempt with the run's pending task. It counted only a *started* task as a later one.
A worker asks twice, and under load both checks could fall between a retry's scheduling and its start. The test's resolver has no scans, so nobody asked again.
The test's wait then failed the 67th task, whose timeout Temporal had raised to minutes. Without any worker, scans would not have withdrawn the attempt either.

**Fix.** A pending task that was scheduled after the attempt's start and has not started is a later one too.

**Test.** `TemporalOutcomeTest.retriedWorkflowTaskHasFailedBeforeItsNextRetryStarts`. The first test is unchanged.
