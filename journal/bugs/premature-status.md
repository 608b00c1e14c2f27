# The status said safe before it was

An independent model-run test of the operator's procedures saw `settled` for 2 s after a change of zones, before any replica had moved.
It also saw `/readyz` and `settled` pass beside replicas that waited for an operator. A model-run audit paused a second node after
`suspendedNodeIds` had emptied, and every group stalled.

| Cause | Fix |
| --- | --- |
| `settled` compared shards only with the plans issued so far | The controller reports whether it is still planning, and the checksum of its map, which the answering node must match |
| Both checks skipped a replica that the map did not list as a voter | They also count one that its own log lists, or that has diverged |
| `suspendedNodeIds` dropped a voter when its reinstatement was appended | It lists the voter until that entry commits. Pings report the list, so `settled` waits for every pinged replica |
| `/readyz` needed only a known leader | A voter must have caught up and know that it counts. A loop that has paused for over 1 s is unready for 1 s more, because it may have been suspended meanwhile |
| Only the leader spread the commit of a reinstatement, so its crash could leave the best log ignorant of it | A replica answers a pre-vote with its commit index |

**Cost.** `settled` and `/readyz` pass later. `settled` is briefly false while a change of the map spreads.

**Tests.** `ReadinessTest`, `RestoredVotersTest`, `SuspensionTest` and `RaftRuleTest`.
