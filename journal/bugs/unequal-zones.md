# Unequal zones put two replicas in one zone

A model-run review of the manual listed this: with zones of 10, 10 and 3 machines, some shards lay in two zones, so the loss of one
zone could stop them.

**Cause.** Staying within six ring neighbors ranked above covering zones.

**Fix.** The repairer leaves the window for a zone that has at least a tenth of the machines. Without that bound, the first machine of a
new zone would get a replica of every shard in the cluster.

**Cost.** The small zone's machines share data with more peers, and carry more. In `PlannerFixture`:

| Zones | Most peers of one machine | Highest load over the mean |
| --- | --- | --- |
| 10, 10, 3 | 13 | 2.7 |
| 40, 40, 9 | 26 | 3.5 |
| 30, 6, 4 | 14 | 3.3 |

**Test.** `PlannerTest`, which also has a smaller zone as an expected failure.
