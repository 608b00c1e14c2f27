# After a restore, a split's child took the later data

An independent model-run test of the [restore ids](restore-merges-two-logs.md) split shards after a backup, and moved the children to later
nodes. Three nodes were restored from volume snapshots, repeated the splits and accepted writes. One of them then started beside the later
nodes and discarded all six children. The other two followed it, so no copy of those writes remained. Archives lost them too, if the parent's
voters had changed between the restore and the split.

**Cause.** A child started without restore ids, so no later log could lack one.

**Fix.** A child starts with the ids of its parent's configuration at the split entry. That entry is committed, so each replica and each replay
has the same ids, and a replica that missed the split receives them with the snapshot. If the backup already has the plan, the split might
precede the parent's new id. The child therefore also inherits the need for an id, and its leader logs one.

**Cost.** Up to eight ids in a child's membership entries, and one more entry after such an early split. No format changed.
A child has the [limits](restore-merges-two-logs.md) of any other group.

**Test.** `RestoredVotersTest.childOfARestoredReplicaKeepsItsLogBesideTwoDeadVoters`. `childFollowsAMissedMoveWithoutARestore` checks that
inherited ids do not stop a cluster that was only restarted.
No test has produced a split that precedes the parent's id.
