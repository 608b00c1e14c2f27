# A second salvage selected a discarded stored state

Found by an independent model-run test on real processes.

**Trigger.** A salvage omits damaged states, and the shard continues. After SIGKILL, one log loses the first entry of the new term, and its
node is salvaged with `--keep-damaged-shards`. It takes the state in quarantine, falsely reports lost writes and is not ready. `cluster
recover --accept-data-loss` repaired it without loss in two runs.

**Cause.** `DirectorySalvage.contradictsState` needs a newer stored state. It ignores the entries of a later term after the gap in the
current log.

**Fix.** The state beside a [superseded log](salvage-gap-before-later-term.md) is ignored if a later log contradicts its term. A damaged state
must also lie in that log's usable prefix, or be the start of a later log.

**Cost.** `--keep-damaged-shards` does not restore an omitted state that nothing confirms, once the shard may have continued.

**Test.** `SalvageHistoryTest.secondSalvageOmitsADiscardedStateDespiteAGap`.
