# A TTL below 1 s could pass while a subscription's end was in transit

An independent model-run test of TTL renewals found it.

**Trigger.** A reader has a backlog, two nodes pause for 3 s, and its streams are then created with a TTL of 500 ms. In three runs, 1, 5 and 5 of 24 streams expired.
With a TTL of 2 s, none did.

**Cause.** The pause ends the subscription, and the end waits behind the backlog. The node gets no more snapshots, so `SnapshotTtlRenewer` queries the absent stream
once per second. The stream is created and expires between two queries.

**Fix.** The renewer, now `SubscriptionTtlRenewer`, subscribes itself 100 ms after the end instead of polling. The reader's
[standby subscriptions](ttl-during-node-pause.md) do the same at the other replicas.

**Cost.** One subscription at the local replica or the leader, until the reader's `UNSUBSCRIBE` arrives.

**Test.** `TtlRenewalTest.shortTtlIsRenewedWhileTheSubscriptionEndIsInTransit`. On real processes, 24 of 24 streams remained.
