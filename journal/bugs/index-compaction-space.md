# A compaction of the index can stop an almost full node

**Found by** an independent model-run test of the [smaller margins](catch-up-margins.md), which made it more likely.
Release 0.2.0 exits during the catch-up itself.

**Trigger.** A node has an index of 40 MiB and 60 MiB free. It lacks 18 MB when a second node dies. A later flush, such as that of a
graceful restart, starts a compaction in RocksDB.

**Symptom.** The node serves all 24 streams with 25 MiB left. The compaction then fails with `No space left on device`, and the node exits with 70.

**Cause.** `CatchUpQuota.hasSpaceForBacklogs` leaves 16 to 56 MiB, whatever the size of the index, which a compaction copies.

**Rejected.** The earlier margin of 56 MiB avoided the error, but served only 4 of 24 streams, and does not cover a larger index.
Subtracting the index from the free space would likewise turn a possible exit into a certain outage.

**Reverted attempt.** The store disabled a table's automatic compactions unless the largest possible input left 16 MiB. An independent model-run test then deleted
90,000 streams with names of 1,000 bytes, on a node with 320 MiB free. The index grew from 96 to 401 MiB, and the node exited with 70, also at each restart. Without the suspension it kept running.
An input includes deleted and overwritten rows, so each flush raised the estimate and lowered the free space, and compactions never resumed. The counts of
deletions in the files do not bound the output either, because they give neither the sizes of the deleted rows nor the overwritten ones.

**Tried and undone.** A thread polled the free space, and aborted a compaction that left less than 16 MiB and half of the earlier free space.
RocksDB 11.8 requeues an aborted compaction on `setOptions`, but not on `resumeAllCompactions`. With 32 MiB free, none of seven shutdowns then exited with 70,
instead of four. After 90,000 deletes, a compaction still filled the disk. An independent model-run review also found that the test depended on the
thread's timing, and that the final flush ran unmonitored. No independent test ran the change.

**Fix.** [A failed write is a state](../full-disk.md#a-failed-write-is-a-state).

**Test.** `NodeSupervisorTest`, and `CompactionLimitTest`.
