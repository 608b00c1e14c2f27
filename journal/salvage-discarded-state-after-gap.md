# A second salvage can select a discarded stored state

Open. Found by an independent model-run test on real processes. No fix was attempted, for lack of time.

**Trigger.** A salvage omits damaged states, and the shard continues. After SIGKILL, one log loses the first entry of the new term, and its
node is salvaged with `--keep-damaged-shards`. It takes the state in quarantine, falsely reports lost writes and is not ready. `cluster
recover --accept-data-loss` repaired it without loss in two runs.

**Cause.** `DirectorySalvage.contradictsState` needs a newer stored state. It ignores the entries of a later term after the gap in the
current log.

**Fix left to try.** Also reject a replaced candidate if a newer log has a later term at or below the index of the candidate's state.

**Test.** `SalvageHistoryTest`, expected to fail.
