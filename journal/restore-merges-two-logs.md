# A restored replica appended a later log to its own

An independent model-run test of restores wrote record 3 to restored founders, killed one, and started a later node that held record 2.
Four streams read `[1, 3, 2]`, which neither history had, and `[1, 2]` after a leader change.

**Cause.** Both histories had elected a leader of the same term, so equal positions held different entries. The verdict of a restore
needed all voters. After 2 s without the dead one, the replica took itself for a lagging one, and copied only the later log's suffix.

**Fix.** A replica that has run since its start waits without a timeout once a majority of its voters answers without the committed change.
It continues if one of those voters has the later log and was not forced. Forcing it discards the replica, so the logs are not merged.

Two earlier versions failed existing tests:

| Version | Result |
| --- | --- |
| Also hold a replica that has just started | `LostSplitTest.lostChildWithAMajorityOnOtherNodesHasOneHistory` lost a stream of the running child |
| Keep waiting although the log is no longer superseded | Unmoved groups stopped after a restore across a forced recovery |

**Cost.** A replica that lags behind a move also waits, if a second voter has an old disk and the third is silent.

**Open.** The wait is kept in memory, and needs a majority. A replica that starts or restarts while a voter is down, or that hears from
no majority, still takes the later log after 2 s, and merges it if the terms coincide. Left to try: put the index of each change of the
voters in the probe reply, which proves a divergence if the local log has committed that index, and have a replica whose wait timed out
install a snapshot instead of a suffix.

**Test.** `RestoredVotersTest.restoredMajorityWaitsForADeadVoter`. The case passes on real processes too, in 4 of 4 trials.
`restoredReplicasKeepTheirLogsAcrossARestartBesideADeadVoter` is an expected failure. It shows that the restart ends the wait, and does
not arrange equal terms.
