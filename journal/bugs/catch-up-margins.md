# A node near 64 MiB refused small backlogs

**Found by** an independent model-run test of the [reservation of whole backlogs](shared-catch-up-quota.md), which caused it.

**Symptom.** A node with 75 MiB free lacked 14 MB, and a second node died. It served 13 of 24 streams. Release 0.2.0 served all.

**Cause.** Every backlog had to leave 56 MiB, mostly for a preallocated log segment.

**Fix.** The log [no longer preallocates on such a disk](preallocation-on-a-full-disk.md). Backlogs leave as much space as they have bytes, but at
least 16 MiB and at most 56 MiB. A refusal keeps an existing reservation for its 5 s, so that another replica cannot take it between two measurements.
In one run on three real processes, the node served 24 of 24 streams with 48 MiB left.

**Cost.** Less space remains for [compactions of the index](index-compaction-space.md), which are not counted.

**Limits.** A shard still waits for a replica whose backlog does not fit. No commit is possible without a majority that stores the log.

**Test.** `LogSpaceTest.groupsCommitAsFarAsTheirBacklogsFit`. The margin was [removed later](../full-disk.md#a-failed-write-is-a-state).
