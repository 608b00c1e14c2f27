# A stream expired under a reader with a backlog while its node was paused

An independent model-run test of TTL renewals found it.

**Trigger.** A reader has a backlog from each of three nodes. Its streams are created with a TTL of 8 s, and one node pauses for 14 s. In both runs, streams
expired (10 of 24). None did without the backlog, or if the reader already had the snapshots.

**Cause, by reading.** Only the paused node renews for the reader. Its kernel accepts the heartbeats, so they draw no reset, and its buffered output keeps arriving,
so it does not look silent. The new leader's announcement waits behind the other backlogs.

**Fix.** A reader holds a standby subscription at each other replica. It carries no changes, and makes that node
[renew a TTL that is due](ttl-behind-small-appends.md). That also covers a leader that stops while the other replicas send small frames.
Only a create sets a TTL, so a reader needs standbys only if its stream is absent, may be unconfigured, or has a TTL of up to two hours, or if a backlog or an
outage delays its first snapshot by 500 ms. Starting them once a backlog is detected was rejected: behind an upload, they would arrive too late.

**Cost.** Such a reader takes a subscription's memory, about 0.5 KB, on every replica's node. At first, standbys [displaced readers](standbys-displace-readers.md)
and [added traffic](standbys-multiply-leader-traffic.md). A refused standby is retried at the next route change, or after a minute.
With 30,000 idle readers and a TTL of 20 s, three nodes together used 8.5 s of CPU time in 25 s instead of 6.4 s, in one run each on a shared machine.

**Tests.** `TtlRenewalTest.streamOutlivesALongPauseOfItsLeaderUnderABacklog`, `streamOutlivesItsLeaderUnderABacklogOfSmallFrames` and
`streamOutlivesAPauseOfItsLeaderBeforeTheFirstSnapshotArrives`. On real processes, 24 of 24 streams remained.
