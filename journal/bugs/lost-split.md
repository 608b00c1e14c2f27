# A split that a forced recovery lost crashed every node

An independent model-run test of the operator's tools forced two nodes that were restored from before a split. The third returned
and exited, and then the other two exited at every start.

**Cause.** The returning replica kept the narrow range of the lost split, and installed a wider snapshot. The split was repeated with the
same child id. Every child started in term 1, so two histories had different entries at equal terms and indexes.

**Fix.** A child's first term includes its parent's forced increments. Split entries of version 3 say so, and older ones apply as before.
A replica refuses a snapshot outside its range. A forced leader republishes its range, and a node deletes the replicas that contradict it.

**Cost.** A new version of the split entry. The ids of lost splits needed a second fix, in [lost-plans](lost-plans.md).

**Test.** `SalvageTest.nodeWithASplitThatAForcedRecoveryLostStopsUntilItIsRestored`.
