# A page read lost its stream during the pause of a node without a peer session

An independent model-run test of the [TTL grace period](ttl-grace-period.md) showed it on real processes.

**Trigger.** With about eight nodes or more, a `GET` waited in a paused node that had no connection to the leader, until the TTL had passed.

**Cause.** Only a node's peers observe its pause, and their reports omitted it.

**Fix.** A node's report includes the stalls of its peers. Nodes also forward the empty reports, or *probes*, with which a leader
[requests fast heartbeats](slow-heartbeats-lose-read.md), so that those peers notice the pause in time. A node forwards one per interval, unless another has a lower hop count.

**Cost.** Probes cross every session within six hops, and end those nodes' idle period. A pause or partition [delays the TTLs](ttl-grace-period-regressions.md) of all those leaders.
A dead node counts once, when its sessions end.

**Tests.** `TtlOverloadTest.pageReadsOutliveAPauseOfANodeWithoutASession` and `GracePeriodExchangeTest`. On ten real processes, a pause of 2.2 s under a TTL of 2 s
lost 5 of 20 streams without the fix, and none with it.
