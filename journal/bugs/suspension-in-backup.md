# Restored nodes did not wait for a voter that their backup had suspended

An independent model-run test of the operator's tools suspected this from the code, and the test for a lost split then showed it. Two
restored nodes continued without the third, which held later writes, and reused its terms.

**Cause.** Stopping the nodes for a backup suspends the one that exits first. Recovery trusted that suspension, although only the
restored voters could have known of its end.

**Fix.** A suspension counts only if no voter runs on copied files, or one runs on its originals.

**Cost.** A restore or a move without the suspended voter needs `cluster recover --accept-data-loss`. A restored volume is not seen as a copy.

**Test.** `SalvageTest.nodeWithASplitThatAForcedRecoveryLostStopsUntilItIsRestored`.
