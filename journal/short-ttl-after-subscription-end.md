# A TTL below 1 s can pass while a subscription's end is in transit

Open. An independent model-run test of TTL renewals found it.

**Trigger.** A reader has a backlog, two nodes pause for 3 s, and its streams are then created with a TTL of 500 ms. In three runs, 1, 5 and 5 of 24 streams expired.
With a TTL of 2 s, none did.

**Cause.** The pause ends the subscription, and the end waits behind the backlog. The node gets no more snapshots, so `SnapshotTtlRenewer` queries the absent stream
once per second. The stream is created and expires between two queries.

**Fix left to try.** The renewer subscribes through the node's relay channel instead of polling. A shorter interval would only narrow the gap, and multiply
the queries of all ended subscriptions right after an election. Neither was attempted.

**Test.** `TtlRenewalTest.shortTtlIsRenewedWhileTheSubscriptionEndIsInTransit`, an expected failure.
