# One removed node stopped all shards of a repaired cluster

An independent model-run test of the [refusal of a forced recovery](two-writable-histories.md) forced two restored nodes, and replaced
the third. When that removed node started alone with its old disk, 24 of 24 streams failed until another `cluster recover`.

**Cause.** A regression of that fix: `RelayLink` obeyed `RecoveryRefused` from any peer.

**Fix.** The message lists the sender's relay peers. A removed node's refusal counts only if it has one. A first version required an
unknown peer, and a second independent test then kept two histories writable with three removed nodes.
Ignoring it always would leave two writable histories, because only the root of the later nodes contacts the forced ones.

**Cost.** One field in a control message. A removed node that returns together with one node of its history still stops the forced nodes.
One that runs alone at replication factor 1 stays writable. A third independent test showed both once on real processes. Neither has a test yet.

**Test.** `LostMembershipTest.removedNodeAloneDoesNotStopARepairedCluster` and `removedNodeWithLaterNodesStopsARepairedCluster`.
`removedMajorityOfAnotherHistoryStopsAForcedCluster` covers the second test's case.
