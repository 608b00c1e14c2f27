# The controller gave the id of a running shard to another range

`SalvageTest.nodeWithASplitThatAForcedRecoveryLostRejoins` failed in 2 of 9 runs: nodes stopped with "shard 7 is already started".

**Cause.** The planner read the plans once, at the start of its term, and assumed that it wrote all later ones. A node that returned
after a forced recovery spread the plans of the lost log. Shard leaders executed them, but the planner did not know them. It gave
its next id, 7, to another range, and its higher term replaced the plan of the running shard 7. The test passed when the controller's
leadership moved first, because a new leader reads the map.

**Fix.**

- A forced controller loads the map again when it receives a plan or a node record that it did not write. The loader makes the
  ranges a partition and replaces unknown voters. The planner issues all plans in its own term, and skips each id that the map has.
- A leader executes no split whose plan is older than the controller's forced recovery.
- If two histories gave different ids to one start hash, the map keeps the later plan and descriptor, and nodes delete the other
  replica. That replica had kept its node from becoming ready.
- A replica waits with a split while its node has a replica with the child's id, instead of stopping the node.

Deleting that replica at the split was tried and undone, because it deleted a live shard.

**Cost.** After a forced recovery, the controller writes each plan once more, and each map keeps an index of start hashes. A request
to the controller during a reload is repeated by its sender.

**Second fix.** A lost child that has moved to a majority of other nodes keeps running there. Its forced parent repeats the split, and the
repeated child stops when the running child's leader answers. Forcing that replica gave it a higher term. In six simulated runs it then
replaced the running child twice, with all 100 writes since the first recovery, and stopped again four times. The command now deletes the
replica if confirmed leaders serve its whole range, which the running child may have split again. Its tombstone has no position and no
members, because a later replica on that node would otherwise recover from the repeated child. On real processes, the nodes became ready and
kept all writes since the first recovery.

**Still open.** Both histories accept writes for the range until one child stops, and one side's writes are lost. The repeated child replaces
the running one if it raises its generation before that leader answers, or if a forced node votes in both. Otherwise its nodes need the
second forced recovery.

| Attempt | Why it was undone |
| --- | --- |
| The repeated child inherits a [raised generation](lost-move.md) | It always replaced the running child, and so deleted a stream that an intact majority held |
| The repeated child starts only once the running child's voters have answered or timed out | The running child won all 24 runs in which it was reachable. Behind a partition, 41 of 100 writes were lost instead of 1. A forced node that votes in both stayed unready after the second recovery |

A complete fix needs a parent that refuses the range from its first entry on, and a split entry that creates no child. That was not built.
The parent cannot tell a dead child from an unreachable one, and may hold the only copy of the range.

**Test.** `LostSplitTest`, `PlannerTest.forcedPlannerRepairsAGapAnOverlapAndAnUnknownVoter` and
`SplitTest.splitWaitsWhileTheNodeHasAReplicaWithTheChildId`.
