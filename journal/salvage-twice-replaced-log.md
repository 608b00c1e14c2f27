# A replaced log overrides a peer's log after two salvages by 0.2.0

Open. Found by an independent model-run test on real processes. No fix was attempted, for lack of time.

**Trigger.** Release 0.2.0 salvages twice, so three histories share a term. After the upgrade, one node loses the entries of the third, its
peers lose others, and all are salvaged with `--peer-dir`. That node takes the second history, so it loses acknowledged writes and the
replicas diverge.

**Cause.** `GroupSalvage.rankGroups` orders its [second rank](salvage-log-precedence.md) by node. The local log of the second history
contradicts the first, and so precedes the peers' current logs.

**Fix left to try.** Order that rank by the number of older histories that a log contradicts on its node, or put current logs first within
it. The latter alone misses a peer that was salvaged first.

**Test.** `GroupSalvageTest`, expected to fail.
