# Four open bugs in salvage, forced recovery and catch-up

An independent model-run test of the fixes to these procedures showed each on real processes. No fix was tried, and none has a test yet.

| Bug | Trigger | Cause |
| --- | --- | --- |
| A second salvage appends discarded records after new ones, or the node exits | Damage hits the entries that a restart wrote. The node is salvaged, takes writes, and is salvaged again | `GroupSalvage.writeGroup` takes the term from before the gap, so the new history reuses the discarded one's term |
| A [paused catch-up](paused-catch-up.md) blocks all shards | A node with 200 MiB free lacks 30 MB, spread over 24 streams, and a second node dies | The shards share the first 16 MiB, so none finishes, and `RaftConsensus` refuses each replica that lacks more than one batch |
| Two nodes share an id | A forced recovery loses a join, a replacement joins, and the lost node returns | `Planner` continues the ids from the recovered map, and a peer link is accepted by id alone |
| Recovered nodes are removed from the cluster | Two nodes are restored from before their removal and forced, and the third returns | The forced term [issues the plans again](lost-plans.md), but not the node records |

The first two are regressions against 0.2.0.
