# Nodes could not tell to which history a peer belongs

Independent model-run tests of the recovery procedures returned nodes with later data to a forced cluster. Lost children
[acknowledged appends](lost-child-acknowledges-writes.md), a new node [took over later nodes](replacement-node-bypasses-refusal.md), a second
recovery [reused terms](reused-forced-term.md), and removed nodes [stopped a repaired cluster](removed-node-stops-repaired-cluster.md). At
replication factor 1, a restored node and a node that it had removed both stayed writable.

**Cause.** Nodes merged the maps and logs of both histories, and inferred from terms and memberships which parts to discard.

**Fix.** A forced group's first leader adds a record with a random id to its descriptor. Maps that contradict such a record are not merged,
peer sessions need equal records, and one history stops until an operator acts. Removals carry a time, so that the same comparison
decides between two nodes that have removed each other. This replaces `RecoveryRefused`.
Recovery of that release has the rules.

| Rejected design | Reason |
| --- | --- |
| Refuse every node that lacks the id | A node that was only down must rejoin after a recovery that lost nothing |
| Create the id when the command runs | A forced minority that never leads would stop the cluster on its return |
| Once any group has a record, add one for each forced replica without a leader | It stopped the later nodes if only leaderless shards had moved. It also stopped the three running nodes of five, in 30 of 30 simulated runs, after two nodes with intact disks had missed a move and were forced behind a partition. Without it, all five rejoined. Four cases of existing tests failed too |
| Let `cluster recover` always resume a stopped node | Two test scripts forced every unready node. On real processes, the serving history then stopped answering. The command is now refused while that history's node answers |

**Cost.** A node that returns with a lost move or split used to rejoin by itself, and must now be emptied. One record per forced group stays
in the map. After a recovery, a new peer session waits until both maps have its record. The descriptor, the node record, three control
messages and the peer handshake have new fields.

**Open.**

- A lost history that has a majority accepts writes until its first contact. It holds the same bytes as after an ordinary restart.
- If the forced nodes had the later map before the recovery, the maps do not diverge, and the [earlier rules](lost-plans.md) apply.
- A group that stays leaderless after the command adds no record. If only such groups had moved, no history stops, and they take the later data.
  `FaultsAfterRestoreTest.laterNodesStopIfOnlyLeaderlessShardsHadMoved` is expected to fail.
- Moves under release 0.2.0 did not raise the generation, and its removals have no time.

**Test.** `LostMembershipTest`, `LostSplitTest.nodeWithALostSplitStopsUntilItIsEmptied`,
`RestoredVotersTest.soleVoterStopsAfterARestoredNodeHasRemovedIt` and `SalvageTest.nodeWithASplitThatAForcedRecoveryLostStopsUntilItIsRestored`.
On real processes, each of the five cases left one writable history with all its acknowledged records.
