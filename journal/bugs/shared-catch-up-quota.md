# Shards shared the catch-up quota, and none finished

**Found by** an independent model-run test of the fix for a [paused catch-up](paused-catch-up.md).

**Symptom.** A node with 200 MiB free lacked 30 MB across 24 streams, and a second node died. Reads and deletes failed. Release 0.2.0 served them.

**Cause.** The quota was a fixed 16 MiB, unrelated to the free space. A follower did not know the size of its backlog, so all replicas
started, and used the quota up together.

**Fix.** Each batch states the size of the entries behind it, and a snapshot its estimated size. The last 256 MiB go only to replicas whose
whole backlog fits beside those already reserved, down to 64 MiB. A replica that does not fit takes nothing. The lower limit is possible because the
node now subtracts everything that it has yet to write: pending log, unapplied entries, unwritten changes and memtables.

Three real processes ran once per row, with 24 streams. A preloaded library set one node's free space, and a second node was killed.
The node never exited. The last column was sampled every 20 ms with the fix.

| Free | Backlog | Streams read and deleted before | With the fix | Lowest free space |
| --- | --- | --- | --- | --- |
| 200 MiB | 30 MB in all streams | 2 | 24 | 110 MiB |
| 200 MiB | The same, and a restart | Not run | 24 | 110 MiB |
| 200 MiB | 30 MB in one stream | 18 | 24 | 110 MiB |
| 200 MiB | 30 MB in all streams, and 300 MB in one | Not run | 18 | 124 MiB |
| 200 MiB | 150 MB in all streams | 0 | 5 | 67 MiB |
| 450 MiB | 500 MB in all streams | Not run | 9 | 58 MiB |
| 200 MiB | 110 MB, as snapshots | Not run | 24 | 94 MiB |
| 200 MiB | 300 MB, as snapshots | Not run | 10 | 68 MiB |

**Cost.** One variable-length integer per append. Below 64 MiB a node accepts 8 MiB instead of 32. A catch-up can leave too little space for
[compaction](compaction-space.md), and deletes then free only whole segments.

**Limits.** An entry counts twice, even if it compresses or the log reuses a file. Above 256 MiB, backlogs that do not fit still share the space.
Another program, or a large compaction of the index, can still take the last byte.

[Other margins](catch-up-margins.md) have since replaced the limit of 64 MiB and the quota below it.

**Test.** `LogSpaceTest`: `groupsCommitAsFarAsTheirBacklogsFit`, `restartedNodeRecoversTheGroupsWhoseBacklogsFit`, `snapshotIsCopiedOnlyIfItFits`
and `unappliedEntriesCountAsUsedSpace`.
