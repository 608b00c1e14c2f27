# An almost full node refused a small backlog that fit

**Partly open.** **Found by** an independent model-run test of the [smaller quota](preallocation-on-a-full-disk.md), which caused it. Release 0.2.0 does not have it.

**Trigger.** A node has 7 MiB free, or 30 MiB and 24 MiB of unflushed index rows. It lacks 20 records of 50 kB, and a second node dies.

**Symptom.** None of 24 streams can be read or deleted. Free space outside the store, or start the other voter.

**Cause.** Below 8 MiB, `CatchUpQuota.hasSpaceForBatch` refuses a batch above 64 KiB, even if its quota of 1 MiB is unused. A leader sends
batches of up to 512 KiB, and the follower waits for the refused size. A backlog of several batches must leave 16 MiB, however small it is.

**Attempt.** Larger batches got a separate quota of 1 MiB, if 3 MiB remained: 2 MiB for the quota of small batches, and 1 MiB for errors of estimates.
In two runs of each case on three real processes, the node served 11 and 12 of 24 streams with 7 MiB free, and none with 30 MiB.
In the latter case, the node measured only 3.04 MiB as available, although the file system never had less than 5 MiB free.
The change was not kept. The backlog would leave about 1 MiB by that measurement, which the small batches can exceed, and a failed write stops the node.
With one shared quota, two large batches could leave nothing for the deletes of current replicas.

**Fix.** One margin replaces the limits of 8 and 16 MiB: 3 MiB, which covers the quota of small batches, plus the size of the backlogs, up to 56 MiB.
Snapshots still leave 16 MiB. The measurement no longer counts the memtable's Bloom filter of 1 MiB.

**Still open.** Overwritten rows of the memtables count as used space, as in the case with 30 MiB free. For a time, the measurement flushed the index if those rows took over
half of the free space. With that flush, the node served and deleted 24 of 24 streams in one run of each case. It was reverted with the
[suspension of compactions](index-compaction-space.md), because a flush can start a compaction that stops the node.

A second attempt, with the same result, was undone with the [abort of compactions](index-compaction-space.md). By the code, its flush could leave too little space for that abort.

**Cost.** Less space remains for errors of estimates. A backlog of 13 to 56 MiB needs up to 3 MiB more.

**Test.** `LogSpaceTest.groupCommitsIfItsBacklogFitsOnlyInsideTheMargin`, and the expected failure `UnwrittenChangesTest.overwrittenRowsDoNotCountAsUsedDiskSpace`.
