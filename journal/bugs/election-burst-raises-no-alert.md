# A burst of elections raised no alert

**Found by** an independent model-run test of the operator's tools. Release 0.2.0 has the bug too.

**Symptom.** `EpochstreamFrequentElections` did not fire after 15 elections of one shard.

**Cause.** PromQL's `changes` counts all elections between two scrapes as one.

**Fix.** The rule subtracts terms, so failed campaigns count too. `> 0` omits new replicas, and `% 65536` the term increase of a forced recovery.
Neither of those two cases was run.

**Test.** `AlertRulesTest`, which checks only the rule's text.
