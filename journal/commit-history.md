# Telling two histories of a group apart

## Problem

Volume snapshots that start without `cluster restore` continue their groups under the old ids, beside nodes with the later data. When the two met, the later
generation won. A restored replica stopped only if all its voters answered, or if the source's log still reached back to the fork. Otherwise a snapshot replaced it, or
the later leader confirmed its removal, and the writes since the restore were gone without a message. Release 0.3.0 had caught this with
[restore ids](bugs/restore-merges-two-logs.md), which the [restore](restore.md) removed.

## Options

| Option | Verdict |
| --- | --- |
| A superseded replica waits for all its voters | A node that missed a move would never rejoin after its former voters were removed |
| Restore ids again | One more entry per cold start, rules for inheriting them in a split, and a blind interval until that entry's commit is stored |
| Keep the start of every term | Exact, but any bound is soon reached by ordinary elections |
| Keep the positions on both sides of each skip of terms | Chosen |

## Decision

The first leader after a start without a leader already skipped a random number of terms. It now skips at least 64, so the skip is visible in the log itself and needs no entry.
Terms never fall along one log, so two sets of committed positions belong to one log only if they are in order together. `CommitHistory.contradicts` is that one check.
It runs before a snapshot is installed and before a removed replica is deleted, and it cannot stop a replica that only lags.

A leader appends the second entry of its term only after the first has committed. A log with any write after the skip therefore proves the skip's commit, even
after a power loss before the commit index was stored.

This replaced the stored mark of a restored majority, its inheritance by a split's child, and the rules that waited for silent voters or forced a snapshot.

## Limits

By arithmetic, the check misses a fork if both histories draw the same of 16,320 skips, or if the later one holds more elections than the restored one skipped terms.
It can also miss one after 64 more cold starts of the later history, against 8 in release 0.3.0. A wider skip would use up the 2^30 terms that a map version allows.
Each skip adds about 6 bytes to a marker.

A rebuild records the end and the history of each log that it compared. It first recorded only its source's end, and exempted its participants by node id, so participants that
returned with snapshots from before the rebuild deleted their acknowledged writes. Now a participant's replica is deleted only if a compared log or the source contains its commits.
A source from a backup or from quarantined files at first had no history, so a replica of another history was deleted if the source ended in a later term and at a later index.
A salvage now starts from the term jumps in its store, and adds those of the entries that it reads. A base's manifest has the jumps before it, and each log object ends with its term, so the keys
give the rest. Keeping every replica of an earlier term than the source's was rejected, because one ordinary election would then need an operator.

**Tests.** `RestoredVotersTest` and `CommitHistoryTest`.
