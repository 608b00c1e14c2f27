# Mass deletes can stop an almost full node

**Found by** an independent model-run test of the [suspension of index compactions](index-compaction-space.md). It also occurs without that change.

**Trigger.** A single node with 70 to 160 MiB free deletes all its streams, which have long names and small records. With default options, 120,000 deletes
also filled 400 MiB.

**Symptom.** A write of the log or the index fails with `No space left on device`, and the node exits with 70.

**Cause.** A leader admits deletes regardless of its free space. Each adds a log entry and index rows. Only later checkpoints and compactions free space, and they first need more.

**Tried and undone.** On a full disk, the log retained no more than the free space, and [compactions were aborted](index-compaction-space.md). A node then survived
120,000 deletes with 400 MiB free, but not 30,000 with 70 MiB, because a tombstone holds its name twice. An independent model-run review found, from the code,
that a lagging replica could then need a snapshot that does not fit.

**Fix.** [A failed write is a state](../full-disk.md#a-failed-write-is-a-state).

**Test.** `NodeSupervisorTest`, and `UnwrittenChangesTest.deletesDoNotUseTheLastFreeBytes`.
