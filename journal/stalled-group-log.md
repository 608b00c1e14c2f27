# A shard without a majority kept the node's whole log

An independent model-run test of the core killed two of five nodes under load. With `--outage-log-bytes` at 64 MiB, two survivors kept all 460 MiB that they received afterwards.

**Cause.** A former leader had up to three uncommitted entries. A marker cannot pass the commit index, and segments are deleted oldest first.

**Fix.** Once such a group's entries leave the retained log, the node reads them, and appends a truncation and the same entries in one block. These
are existing record types, so the format is unchanged. The rewrite is dropped if the group's log changed during the read. The next one
waits until other writes have added as many bytes, so rewrites cannot sustain themselves.

**Cost.** One copy of the entries per retained log.

**Limits.** The block is built on the heap, so a group with more than 64 MiB above its marker is not rewritten. That can be a busy shard that
waits for recovery after a crash. A rewrite in several blocks needs a new record type, because a crash after the truncation would lose
the later entries. That was not tried.

**Test.** `LogSpaceTest.groupWithoutAMajorityKeepsItsEntriesButNoOldSegments`, and two tests of `rewriteSuffix` in `WriteAheadLogTest`.
