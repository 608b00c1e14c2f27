# Two halves of a cluster accepted writes after a lost removal

An independent model-run test of the [lost removal](lost-removal.md) fix returned the later nodes without the only member of both
histories. Each half acknowledged appends to the same streams, and one half's records were deleted when that member returned.

**Cause.** A node accepted a removed peer only if it voted in the forced group itself. The forced nodes never learned of the refusal.

**Fix.**

- A node accepts the forced history if any member in its map votes in it. That member's return had the same result.
- Otherwise it sends `RecoveryRefused`, and the forced node stops its forced replicas for an operator.
- A node that reaches no member with a lower id also contacts the removed nodes. Its map may still show a dead root as up.

**Cost.** One control message. A single later node can stop a forced cluster that shares no voter with it.

The rule for [diverged histories](diverged-histories.md) has since replaced the refusal.

**Test.** `LostMembershipTest.laterNodesStopWithoutTheCommonMember` and
`forcedNodesDoNotTakeOverAClusterThatReplacedAllTheirPeers`.

**Later fix.** A [rebuild](../rebuild.md) gives the new history other group ids, and its sealed replicas stop the old one. `ClusterRebuildTest` has the scenarios.
