# Later nodes replace a restore from before a forced recovery

An independent model-run test of an [earlier fix](restore-across-forced-recovery.md) restored all founders from before a forced recovery
and three joins. When the later nodes returned, 9 of 18 restored replicas were replaced, with all copies of an acknowledged record.

**Cause.** `ProbeReplies.isReplacedByForcedRecovery` infers a restore only if the restored voters are a majority of the latest ones.
After two of three have moved, they look like the voters of a [lost move](lost-move.md), which must discard their replicas.

**Open.** No fix was built, because voters, terms and generations do not distinguish the two cases. Left to try: record in the forced
leader's membership entry which voters and generation it was forced from. A log with those voters, all of which lack the entry, was
restored. That changes the formats of the entry and the map.

Emptying the later nodes before the restore avoids the bug.

**Test.** `RestoredVotersTest.restoreFromBeforeAForcedRecoveryKeepsAShardWhoseMajorityMoved`, as an expected failure.
