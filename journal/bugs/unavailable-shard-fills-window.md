# Reads of an unavailable shard delayed and refused requests of other shards

An independent model-run test found it on real processes.

**Symptom.** While 6,000 clients retried reads of shards without a majority, a few requests for other shards got 429, or 503 after 5 s although their leader was known.

**Cause.** A gateway relays through a follower while it cannot reach the leader, and nodes did not push the loss of a leader. The surviving follower held each relayed read for 500 ms. Reads of 1 MiB filled the connection's window of 32 MiB, and the other shards' requests queued behind thousands of them. Abandoned reads then reached the server's limit of 64 MiB.

Separately, the memory for the requests of disconnected clients was shared, so one shard's could get all others refused.

**Fix.** A node whose replica knows no leader answers a relayed read of records at once with `NotLeader`, after a `LEADER` message that stops the client from relaying through it. At the limit for abandoned requests, only the shards that they wait for are refused, up to half as much memory again.

**Wrong guess.** That the server's limit should ignore the bytes that reads request. That would have removed the 429, but not the wait.

**Not explained.** One plain append of `RollingUpgradeTest` once got such a 503 on a starved machine, without an unavailable shard. With random pauses of up to 1.2 s
and rolling restarts, none of about 57,000 appends waited over 2.5 s.

**Cost.** Abandoned requests can take 1.5 times the memory.

**Tests.** `SessionGuardTest.relayedReadsOfALeaderlessShardDoNotFillTheConnectionsWindow`, `RequestMemoryTest.abandonedRequestsOfOneShardGetNoneOfAnotherRefused`.
