# A stopped node stopped a restored node that started late

An independent model-run test of the [separation of histories](diverged-histories.md) forced two restored nodes, and started node 1
with later data, which stopped. A third restored node then stopped too, and 8 of 24 streams timed out.

**Cause.** It reached node 1 first, merged its map and followed its stop.

**Fix.** A stopped node opens each relay link with its stop, which now has the forced descriptors of the other history. A peer whose map
precedes them ignores the link. It also refuses peer sessions until it has a running node's map, because stopped replicas still serve their logs.

**Cost.** `history.stopped` and that first message grow by one descriptor per forced group. A node that has merged the later map before its
sender stopped belongs to that history, and stops with it.

**Test.** `FaultsAfterRestoreTest.restoredNodeJoinsTheForcedHistoryBesideANodeWithALostMove`, and
`SalvageTest.nodeWithASplitThatAForcedRecoveryLostStopsUntilItIsRestored` with the first or the last node stale.
