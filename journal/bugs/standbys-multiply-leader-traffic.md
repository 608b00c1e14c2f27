# After a restart, standby subscriptions received every record from the leader

An independent model-run test of [standby subscriptions](ttl-during-node-pause.md) restarted three nodes in turn under 20 readers per stream. The nodes then
received about 6 bytes per appended byte instead of 3.

**Cause.** A standby whose replica did not serve it subscribed at the leader, and never returned.

**Fix.** `StandbySubscription` follows only the local replica, and retries it every 250 to 500 ms. Meanwhile it still renews a TTL that it knows.
The reader's subscription at the leader's node covers a stream that is created in that time.

**Cost.** After a replica's recovery, its standbys can take 500 ms to notice a new stream.

**Tests.** `TtlRenewalTest.standbySubscriptionsTransferNoRecordsAfterAFollowerRecovers` and `SessionGuardTest.standbyResubscribesAtItsReplica`.
On real processes, the ratio stays at 3.0.
