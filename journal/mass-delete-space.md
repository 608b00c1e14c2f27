# Mass deletes can stop an almost full node

**Partly open.** **Found by** an independent model-run test of the [suspension of index compactions](index-compaction-space.md). It also occurs without that change.

**Trigger.** A single node with 70 to 160 MiB free deletes all its streams, which have long names and small records. With default options, 120,000 deletes
also filled 400 MiB.

**Symptom.** A write of the log or the index fails with `No space left on device`, and the node exits with 70.

**Cause.** A leader admits deletes regardless of its free space. Each adds a log entry and index rows. Only later checkpoints and compactions free space, and they first need more.

The log also kept up to 512 MiB of checkpointed entries, and its spare files, however little space was free.

**Fix.** On a full disk, the log retains no more than the remaining space, but at least 32 MiB, and a released segment is deleted if a spare file exists. Compactions that do not fit are
[aborted](index-compaction-space.md). In one run each of 120,000 deletes with names of 1,000 bytes and 400 MiB free, a real node was left with 70 MiB before the change, and exited at its next start.
After the change it had 147 MiB, and restarted.

**Cost.** A replica that lags by more than the free space of its leader needs a snapshot. This also applies if only the store's volume is full.

**Reverted attempt.** The checkpoint interval also followed the free space. The node then survived 60,000 deletes with 130 MiB free, but exited during the first flushes after 30,000 deletes with 70 MiB.
Without that change, it ran until its shutdown.

**Still open.** The tombstone and its deadline row both hold the name for `--tombstone-grace-ms`, so such deletes need more space than they free. With 70 MiB free, the flush after 30,000 of them does not fit.

**Fix left to try.** Refuse only those deletes that free less than they take. A refusal of all deletes would remove the way to free space.

**Test.** `LogSpaceTest.retainedLogIsLimitedToTheFreeSpace` and `WriteAheadLogTest.keepsOneSpareFileIfFreeSpaceIsLow`.
`UnwrittenChangesTest.deletesDoNotUseTheLastFreeBytes` is the expected failure. It covers the log, and runs no RocksDB.
