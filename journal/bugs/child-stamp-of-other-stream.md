# A child's later write hid the deletion of its root's records

An independent model-run test of the Temporal plugins found this in both. Release 0.2.0 has it too.

**Symptom.** A root's stream was deleted, and the root ended and was reset. After its abandoned child had written to its own stream or the reset's,
`getStreamName` of the first run returned the reset's stream instead of `FENCED`.

**Cause.** The [time of the run's last output](delete-before-end-and-reset.md) included stamps for other streams, which moved it past the delete.

**Fix and cost.** A descendant's stamp that names an owner counts only if that owner is a run up to the end. A process reads the start of each such run once.
A stamp of release 0.2.0 names no owner, and gets that release's answer.

**Tests.** `StreamOwnershipTest.runWithDeletedRecordsStaysFencedAfterItsChildWritesToAnotherStream`. `temporal-ownership.test.js` has the case of the reset's stream.
