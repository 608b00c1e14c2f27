# A restore committed a crashed leader's discarded entries

An independent model-run test took the snapshot of a leader that had crashed with unreplicated appends. After the restore, an old offset token returned a record that had never committed, and
a stream ended with `closed` instead of `data-lost`.

**Cause.** Raft commits the longest restored log. Only a rebuild marked the entries beyond the known commits as unproven.

**Fix.** Before it copies anything, a restored replica stores its log's end and its proven commits in `wal.lost`, and its probe replies carry those. An entry is proven if one replica knows its commit, or a majority
stored it within its term. `Applier` notes the time of the first other entry, which the first leader logs with the restore. A rebuild after the restore keeps that time.

**Wrong guesses.** The stored commit index alone would mark every stream that ended in the last seconds. The replies' current log ends prove nothing, because recovery copies the longest log to all.

**Cost.** A stream that ended between the last two snapshots of its shard can get `data-lost`, if that was within the last 65 entries and after the last write of the store. One more file write per replica and restore.

**Test.** `RestoreTest.onlyEntriesThatNoMajorityHasGetANewIncarnation`.
