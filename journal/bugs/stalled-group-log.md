# A shard without a majority kept the node's whole log

An independent model-run test of the core killed two of five nodes under load. With `--outage-log-bytes` at 64 MiB, two survivors kept all 460 MiB that they received afterwards.

**Cause.** A former leader had up to three uncommitted entries. A marker cannot pass the commit index, and segments are deleted oldest first.

**Fix.** Once such a group's entries leave the retained log, the node appends copies of them, 4 MiB per block. The copies replace the originals only when they
reach the group's last index, also in a replay, so a crash leaves one whole log. The rewrite ends if the group's log changes. The next one
waits until other writes have added as many bytes, so rewrites cannot sustain themselves.

A first version appended a truncation and all entries in one block. That block was built on the heap, so a shard with over 64 MiB above its marker,
such as a busy one that waits for recovery after a crash, still filled the disk.

**Cost.** One copy of the entries per retained log, and a log of about three times their size. The record type raises the segment format to version 4.

**Limits.** A copy above 64 MiB starts only if it fits above the disk's reserve of 1 GiB. A smaller one [must fit the free space](rewrite-space.md).

**Test.** `LogSpaceTest.groupWithoutAMajorityKeepsItsEntriesButNoOldSegments` and `groupWithoutAMajorityAndWithManyEntriesDoesNotGrowTheLog`, and the tests of
`rewriteSuffix` in `WriteAheadLogTest`, which crash at every sync and at random.
On five real processes, a replica without its store had 80 MB of entries, and another shard received 600 MB. In one run each, the log grew to 666 MiB
before the change, and its largest sample was 252 MiB after it.
