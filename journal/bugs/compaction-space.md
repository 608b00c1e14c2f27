# Compaction used the last free byte

An independent model-run test of the core wrote until `STORAGE_FULL` and deleted a tenth of the streams. Free space fell from 731 MiB to 0, and the node
exited at that and each later start.

**Cause.** The compactor deleted no file until eight segments were retired, and never checked the free space. At 10% deleted, it copied about
950 MiB before it freed any. A pinned snapshot removed even that bound.

**Fix.** Below 4 GiB it flushes the index and deletes each retired segment before it copies the next, and waits while a reader pins one. It
selects only a segment whose live rows leave one segment's size free, and checks that reserve at each step.

**Cost.** One index flush per segment on such a disk. With under about 200 MiB free, a few deletes free nothing until more follow.
A directory with no free byte still needs some space to start, because the index writes its manifest before unindexed bytes may be removed.

**Test.** `SegmentedStoreTest.compactionStaysWithinTheFreeSpace`.
