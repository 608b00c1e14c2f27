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

**Second fix.** That wait was kept in memory, and needed a majority. The marker now stores that a majority of the voters was restored,
which a replica also learns when they start on copied files. Such a replica waits for any silent voter. A replica that may have been restored
installs a snapshot instead of a suffix, which costs a full copy if it only lagged.

**Third fix.** After a restore of volume snapshots, a replica that had heard from no majority still took the later data after 2 s. The first
leader after any start without a leader now logs a [restore id](restored-node-awaits-removed-voters.md). A later log that lacks the replica's
committed id is from another history, so the replica waits. That costs one entry per group and such start.

**Fourth fix.** A voter that stopped before it received an id copied the later log, or deleted its replica. Its reply then ruled out a
restore for the voters that had the writes, and they discarded them. A replica now stops whenever a peer has committed a later generation
without the replica's committed id, unless that peer was forced. One history cannot produce those two logs. Each such replica then needs
`cluster recover --accept-data-loss`. On real processes, two such voters replaced 4 and 3 of their 6 restored shards before the fix, and none after it.

**Limit.** The later data still replaces the writes in these cases:

- The later history has had eight more starts without a leader. A node that was only down for that long has the same ids, so holding the
  replica would stop nodes of a cluster without a restore. Keeping all ids would enlarge every marker and probe reply without a bound.
  `restoredReplicaKeepsItsLogAfterEightMoreLaterRestoreIds` is expected to fail.
- The voters lose power before they have stored the id's commit. In the simulator, a power loss right after the first write lost it, and one
  100 ms later did not.
- The later history has had a forced recovery, and a voter without an id has taken its data. This follows from the rule, and was not run.

**Test.** `RestoredVotersTest.restoredMajorityWaitsForADeadVoter`, `restoredReplicasKeepTheirLogsAcrossARestartBesideADeadVoter`,
`restoredReplicaKeepsItsLogBesideTwoDeadVoters` and `restoredWritesSurviveAVoterThatReceivedNoRestoreId`.
