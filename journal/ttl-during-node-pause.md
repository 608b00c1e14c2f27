# A stream expires under a reader with a backlog while its node is paused

Open. An independent model-run test of TTL renewals found it.

**Trigger.** A reader has a backlog from each of three nodes. Its streams are created with a TTL of 8 s, and one node pauses for 14 s. In both runs, streams
expired (10 of 24). None did without the backlog, or if the reader already had the snapshots.

**Cause, by reading.** Only the paused node renews for the reader. Its kernel accepts the heartbeats, so they draw no reset, and its buffered output keeps arriving,
so it does not look silent. The new leader's announcement waits behind the other backlogs.

**Fix left to try.** A client whose ping stays unanswered while bytes arrive also subscribes at a second replica, whose node then renews the TTL. That adds
traffic to a link that is already saturated, and changes failover, so it was not attempted.

**Test.** `TtlRenewalTest.streamOutlivesALongPauseOfItsLeaderUnderABacklog`, an expected failure.
