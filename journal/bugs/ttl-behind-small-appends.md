# A stream expired while its reader's client queued many small appends

An independent model-run test of TTL renewals read a stream with a TTL of 8 s, while the same client appended 35 kB to each of 100 streams at 200 kB/s.
The stream expired after 6 s.

**Cause.** The renewals waited behind the appends. The node renewed only in three recognized situations: an unacknowledged snapshot, an unacknowledged end,
and a frame that took over 250 ms.

**Fix.** One rule replaces those. While a client is heard from, `SubscriptionTtlRenewer` renews each of its readers' streams when 60% of the TTL has passed
on the local replica. The client renews at 50%, so the node normally writes nothing. `SNAPSHOT_ACK` and the limit of one hour are gone.
[Standby subscriptions](ttl-during-node-pause.md) apply the rule at the other replicas.

**Cost.** A reader that is paused or cut off now postpones the expiry by up to 5 s even if it has the snapshot, because the node cannot distinguish it from a
delayed one any sooner. Two tests of such readers therefore wait 5 s for the client's silence. Each subscription looks up its stream about twice per TTL,
and loads it if it is cold. If the client's renewal is late, every replica can renew.

**Limit.** A node renews nothing before the `SUBSCRIBE` has reached it.

**Test.** `TtlRenewalTest.streamOutlivesDelayedRenewals`. The original scenario passes on real processes.
