# Two histories accepted writes while the resumed one's relay root was stopped

An independent model-run test of [diverged histories](diverged-histories.md) showed it on real processes.

**Trigger.** The other history's nodes restart with their data before every stopped node is forced. Reads then cross the histories.

**Cause.** The forced nodes keep the stopped one as their upstream, and its summary says that it does not serve, so neither history overrides the other.

**Fix.** A running node whose upstream is stopped does the root's search: every 5 s it compares its map with three random members and one
removed node. It keeps the upstream, because a stopped node still relays records.

**Cost.** Up to four short connections per such node in 5 s, and one new control message.

**Test.** `HistoryContactTest.oneHistoryRunsIfNodesRebuildAgainBesideAStoppedRelayRoot`.
