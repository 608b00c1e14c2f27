# A replaced log overrode a peer's log after two salvages by 0.2.0

Found by an independent model-run test on real processes.

**Trigger.** Release 0.2.0 salvages twice, so three histories share a term. After the upgrade, one node loses the entries of the third, its
peers lose others, and all are salvaged with `--peer-dir`. That node takes the second history, so it loses acknowledged writes and the
replicas diverge.

**Cause.** `GroupSalvage.rankGroups` orders its [second rank](salvage-log-precedence.md) by node. The local log of the second history
contradicts the first, and so precedes the peers' current logs.

**Fix.** [Superseded logs](salvage-gap-before-later-term.md) rank last, and supply only their usable prefix.

**Cost.** None measured.

**Test.** `GroupSalvageTest.currentLogOfAPeerOverridesTwoReplacedLogs`.
