# Later nodes replace a restore from before a forced recovery

An independent model-run test of an [earlier fix](restore-across-forced-recovery.md) restored all founders from before a forced recovery
and three joins. When the later nodes returned, 9 of 18 restored replicas were replaced, with all copies of an acknowledged record.

**Cause.** `ProbeReplies.isReplacedByForcedRecovery` infers a restore only if the restored voters are a majority of the latest ones.
After two of three have moved, they look like the voters of a [lost move](lost-move.md), which must discard their replicas.

**Fix.** The [record of a forced recovery](diverged-histories.md) has the generation of the log that it continued. A log at or below that
generation is no lost move, so its voters were restored if all of them lack the later change.

**Cost.** One field in that record.

**Test.** `RestoredVotersTest.restoreFromBeforeAForcedRecoveryKeepsAShardWhoseMajorityMoved`. On real processes, 18 of 18 replicas were kept.
