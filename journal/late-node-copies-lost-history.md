# A restored node that starts late copied a lost history into the forced one

An independent model-run test of [diverged histories](diverged-histories.md) showed it on real processes.

**Trigger.** It starts together with later nodes. The forced cluster then serves their records, and some shards stop.

**Cause.** Recovery ids are compared only in the handshake, so the node keeps its sessions with the later nodes after it has merged the forced map.

**Fix.** A node closes its peer sessions when its recovery ids change: at once if a new relay link brought them, and otherwise 2 to 3 s after
the last change, so that the records of one recovery do not each interrupt all groups. It also
[gets the forced map sooner](relay-root-hides-other-history.md).

**Cost.** Each node reconnects to its peers once after a forced recovery.

**Limit.** A restored node that reaches only later nodes can still copy their logs before it has either map. Left to try: put the checksum
of the ids in each peer frame, and merge a peer's map before copying a later generation from it. A restored node that merges the later map
first also stops with the later nodes. `lateRestoredNodeThatReachesOnlyLaterNodesKeepsItsLogs` and
`lateRestoredNodeDoesNotStopWithTheLaterNodes` are expected to fail.

**Test.** `FaultsAfterRestoreTest.lateRestoredNodeDoesNotCopyALostMoveIntoTheForcedHistory`.
