# Standby subscriptions took the memory of readers and requests

An independent model-run test of [standby subscriptions](ttl-during-node-pause.md) had 140,000 readers on three nodes with 256 MiB heaps. None of 24 new readers
got a record. In two similar runs, another client's create was refused until its timeout.

| Cause | Fix |
| --- | --- |
| Standbys counted in the connection pool, the subscription queue and the connection's subscription limit | They have their own pool, 1/32 of the heap, and their own count |
| The node's renewals used the request budget | They have their own bound of 2 MiB per I/O loop, which also bounds their load on the leaders |
| Each replica looked up the TTL 100 ms after the snapshot, and renewed it if the stream took another 100 ms to load | The first check waits until 60% of the TTL has passed since the last write |
| A refused renewal was retried every 100 ms | Exponential backoff with jitter, up to 5% of the TTL and at most 5 s |
| `ReadIndexQueue` retained unanswered reads, and so cancelled subscriptions, while its replica led | A new leader discards them. `FollowerReads` refuses their requests |

The causes of the refused create come from the code and the test's logs. That case did not repeat reliably.

**Cost.** A node holds about 60,000 such standbys per GiB of heap.
Renewals for a shard without a leader can fill the 2 MiB, which delays the node's other renewals, but not the readers' own.

**Tests.** `SessionGuardTest`, from `standbySubscriptionsDoNotDisplaceAReader` to `refusedRenewalsBackOff`, `ConnectionBudgetTest.standbysHaveASeparatePool`
and `FailoverTest.newLeaderDiscardsItsUnansweredReads`. On real processes, 24 of 24 new readers got their record.

## A full pool

A second independent model-run test filled the pool of 256 MiB nodes with 30,000 idle readers. Another client with a backlog then lost 10 of 24 streams
during a node's pause.

**Fix.** A standby that does not fit becomes a fingerprint of its stream's name in the node's `StandbyIndex`, at about 64 bytes. A leader on that node restarts
the TTL of an indexed stream when it ends. The fingerprints of a client that has been silent for 5 s leave the index. A share of the pool per connection was rejected,
because the largest client would still lose streams.

**Cost.** Up to 1/16 of the heap, which fits two compact standbys for each reader that a node of that heap admits. Beyond that, about one million per GiB, a node still refuses.
`RequestMemoryTest.standbysOfOneConnectionLeaveCapacityForAnother` expects that failure. Unlike a full standby, a compact one has no effect on a follower.

**Tests.** `TtlOverloadTest.compactStandbyKeepsItsStreamOnlyWhileTheClientIsLive` and `ConnectionBudgetTest.compactStandbysHaveASeparatePool`.
On real processes with 40,000 idle readers, 10 of 24 streams expired without the fix, and none with it.

**Tried and undone.** A Bloom filter of 2 MiB recorded the refused standbys, and postponed their streams' expiry by up to 6.5 minutes. It passed in the simulation.
A third independent model-run test saturated it with 12 million standbys from one read token. Then 90 of 100 streams outside that token's grant outlived
a TTL of 2 s by five minutes. A limit on the set bits prevents that, but the filter then covers only about 175,000 more streams.

**Fixed** by [lazy expiry](../lazy-expiry.md), which replaces the mechanism above. A reader takes no memory on the other replicas, so there is no standby to refuse. Test: `TtlOverloadTest.backloggedReaderKeepsItsStreamOnlyWhileTheClientIsLive`.
