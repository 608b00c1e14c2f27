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

**Still open.** A lost child that has moved to a majority of other nodes keeps running there, while its forced parent owns the same range
until it repeats the split. The repeated child then stops, and its nodes are not ready. A second forced recovery deletes it, and keeps the
older child.

Letting the repeated child inherit a [raised generation](lost-move.md) was tried and undone. It replaced the running child, and so deleted
a stream that an intact majority held. The repeated child wins that way only if the map lacked the lost child at the recovery. Keeping
the running child needs a parent that refuses the range from its first entry on, and a split entry that creates no child. That was not built.

**Test.** `LostSplitTest`, `PlannerTest.forcedPlannerRepairsAGapAnOverlapAndAnUnknownVoter` and
`SplitTest.splitWaitsWhileTheNodeHasAReplicaWithTheChildId`.
