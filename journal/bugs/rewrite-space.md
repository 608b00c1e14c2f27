# The rewrite of a stalled shard stopped an almost full node

**Found by** an independent model-run test of the [rewrite in batches](stalled-group-log.md). Release 0.2.0 has no rewrite.

**Symptom.** A replica had 50 MB above its checkpoint and no majority, and the free space fell to 15 MiB. The node exited with 70. It did so again at each
start, because a new partial copy took the space that the operator had freed.

**Cause.** `Checkpointer` started a rewrite of up to 64 MiB regardless of the free space.

**Fix.** On a full disk, a rewrite uses the measurement of `CatchUpQuota`. It must leave space for reserved backlogs and unapplied entries, and 3 MiB plus its own size.

**Cost.** Until the copy fits, the stalled shard keeps all later segments of the log, as in 0.2.0.

**Limits.** A rewrite that has started reserves no space, and is not stopped if other writes take it.

**Test.** `LogSpaceTest.stalledGroupIsRewrittenOnlyIfTheCopyFits`.
