# A split that a forced recovery lost crashed every node

An independent model-run test of the operator's tools forced two nodes that were restored from before a split. The third returned
and exited, and then the other two exited at every start.

**Cause.** The returning replica kept the narrow range of the lost split, and installed a wider snapshot. The split was repeated with the
same child id. Every child started in term 1, so two histories had different entries at equal terms and indexes.

**Fix.** A child's first term includes its parent's forced increments. Split entries of version 3 say so, and older ones apply as before.
A replica refuses a snapshot outside its range. A forced leader republishes its range, and a node deletes the replicas that contradict it.

**Cost.** A new version of the split entry. Still open: after the return, a plan can give the id of a running shard to another range, which
the test shows in some runs. A leader that runs that shard now refuses the split, but the plan is not repaired, and any other node that
runs it stops. Deleting the older replica of that id was tried and undone, because it deleted a live shard. Also not covered, by reading:
a lost child that has moved to a majority of other nodes.

**Test.** `SalvageTest.nodeWithASplitThatAForcedRecoveryLostRejoins`.
