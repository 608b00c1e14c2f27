# A restored node that starts late copied a lost history into the forced one

An independent model-run test of [diverged histories](diverged-histories.md) showed it on real processes.

**Trigger.** It starts together with later nodes. The forced cluster then serves their records, and some shards stop.

**Cause.** Recovery ids are compared only in the handshake, so the node keeps its sessions with the later nodes after it has merged the forced map.

**Fix.** A node closes its peer sessions when its recovery ids change: at once if a new relay link brought them, and otherwise 2 to 3 s after
the last change, so that the records of one recovery do not each interrupt all groups. It also
[gets the forced map sooner](relay-root-hides-other-history.md).

**Cost.** Each node reconnects to its peers once after a forced recovery.

**Second fix.** A restored node that merged the later map first stopped with the later nodes, although a forced node was running. At its first
start on copied files, a node now fetches the maps of its fellow voters, and stores the one with the latest forced recovery. That start takes up
to 2 s longer if a voter is silent. On real processes, with the forced nodes paused until 1.3 s after it had detected the copy, the node stopped before
the fix, and not after it.

**Limit.** A restored node that reaches only later nodes still joins them. It sees the same files and messages as one old disk in a cluster
whose other nodes are down, which must recover without an operator. A node on a volume snapshot does not know of its restore, so it fetches no map.
`lateRestoredNodeThatReachesOnlyLaterNodesKeepsItsLogs` and `lateRestoredNodeDoesNotStopWithTheLaterNodes` are expected to fail.

An independent model-run test of the second fix found that a node also fetches no map at its second start, or with a backup of 0.2.0.
A fetch whenever `wal.lost` exists fixed both cases in a trial. It was not kept, because it would also run in every ordinary upgrade, where it is untested.
`SalvageTest.unrecoveredNodeFetchesTheForcedMap` is expected to fail.

**Test.** `FaultsAfterRestoreTest.lateRestoredNodeDoesNotCopyALostMoveIntoTheForcedHistory` and
`SalvageTest.nodeWithASplitThatAForcedRecoveryLostStopsUntilItIsRestored`.

**Later fix.** A restore has a new cluster id, and a [rebuild](../rebuild.md) has new group ids, so no node can join the wrong history.
