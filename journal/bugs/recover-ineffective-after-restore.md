# `cluster recover` needed two runs after a restore across a forced recovery

An independent model-run test restored all founders from before a forced recovery, killed one, and started a later node. The controller
and the unmoved shards still waited after `cluster recover --accept-data-loss`. Moved shards took the later data without an operator.

**Cause.** The command added 65,536 to the restored term. That did not void the map's generation, whose term was already a forced one.

**Fix.** If the best log is superseded by voters of a later forced term, the increment is added to that term.

**Cost.** None beyond a higher term.

**Not covered.** A moved shard can still take the later data, if its [majority has moved](restore-across-forced-recovery-deletes-replicas.md)
or a [restored node restarts](restore-merges-two-logs.md).

**Test.** `RestoredVotersTest.oneForcedRecoveryVoidsTheGenerationOfALostOne`. The case passes on real processes too.
