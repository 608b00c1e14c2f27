# A failed repair reported intact records as lost

An independent model-run test filled the disk during a log replay. Reads then told the operator to delete the stream, until a restart.

**Cause.** A failure of the replay or of the backup's restore counted as proof that the source lacks the row.

**Fix.** `RepairFailures` separates the two. After a failure, reads get `OVERLOADED`, and the repair repeats after 20 s. A row that blocks a copy still stops the node for a rebuild.

**Cost.** A permanent failure repeats the shard's temporary copy until the stream is trimmed or deleted.

**Test.** `NodeSupervisorTest.failedLogReplayIsRepeatedAndReportsNoLoss`.
