# Two gaps in durability

A model's review of the [file system calls](../library-assumptions.md) found both. Neither was seen on a real disk.

**Cause.** Linux keeps the pages of a failed sync readable but marks them clean. Without direct I/O, a restarted node thus read a log
block, synced nothing, and built on it. And the entry of the data directory was synced only if the node had created it.

**Fix.** Recovery rewrites the log's last block with its own bytes before the sync. Each start syncs the parents of the data directory
and of the store, as far as the process may open them.

**Test.** `WriteAheadLogTest.recoveryMakesTheBlockOfAFailedSyncDurable` and `DiskTest.storeSyncsTheEntryOfADirectoryThatItDidNotCreate`.
