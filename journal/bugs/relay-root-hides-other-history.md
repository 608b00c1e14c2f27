# Two histories accepted writes while one relay root could not reach the other history

An independent model-run test of [diverged histories](diverged-histories.md) showed it on real processes.

**Trigger.** Later nodes return to a forced cluster, and only their relay root is cut off from it.

**Cause.** Only relay links compare histories. A refused peer handshake does not.

**Fix.** A node that has had no session with a voter of one of its groups for a second opens a relay link to it. The link merges the maps, or
stops one history. The eight live nodes with the lowest ids contact the removed nodes, which share no group with them.

**Cost.** A node makes one connection attempt in 5 s to each unreachable peer, and at most eight in total. Those eight nodes each make one to a removed node.

**Regression.** The [rebuild](../rebuild.md) removed that link together with the test. Old groups then led beside their successors, because only the
relay spreads a rebuild. Every 5 s a node now links to one voter that takes no part in one of its groups. Linking to any member
in turn was simpler, but failed `IdleClusterTest`.
The ported test also showed a rebuild that never ended: the survey counted a voter that could not start its replica, because it retained a replaced one in that range.

**Test.** `HistoryContactTest` and
`LostMembershipTest.lostHistoryThatRemovedTheRebuiltNodesStopsWithoutItsRelayRoot`.
