# One removed node stopped all shards of a repaired cluster

An independent model-run test of the [refusal of a forced recovery](two-writable-histories.md) forced two restored nodes, and replaced
the third. When that removed node started alone with its old disk, 24 of 24 streams failed until another `cluster recover`.

**Cause.** A regression of that fix: `RelayLink` obeyed `RecoveryRefused` from any peer.

**Fix.** The message lists the sender's relay peers. A removed node's refusal counts only if it has one. A first version required an
unknown peer, and a second independent test then kept two histories writable with three removed nodes.
Ignoring it always would leave two writable histories, because only the root of the later nodes contacts the forced ones.

**Second fix.** A third independent test stopped the forced nodes with two removed ones, and kept a removed sole voter writable. The rule for
[diverged histories](diverged-histories.md) replaced the refusal, so removed nodes now stop instead.

**Test.** `LostMembershipTest.removedNodeAloneDoesNotStopARepairedCluster`, `twoRemovedNodesDoNotStopARepairedCluster`,
`removedNodeWithLaterNodesStopsBesideARepairedCluster` and `removedMajorityOfAnotherHistoryStopsBesideAForcedCluster`.
