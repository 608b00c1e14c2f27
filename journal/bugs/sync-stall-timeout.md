# A sync above 500 ms counted as a stalled disk

An independent model-run test delayed every sync on three nodes by 550 ms. Leaders transferred their shards and appends failed, although
`diskStallTimeout` is 1 s.

**Cause.** The stall timer spanned both syncs of a group commit, since the [end marker](log-end.md) got its own.

**Fix.** The log's thread restarts the timer between them.

**Cost.** One clock read per group commit. A commit can take twice the timeout before the leader reacts.

**Test.** `SyncDelayTest`.
