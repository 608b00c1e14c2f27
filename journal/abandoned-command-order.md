# An abandoned command applied after its queued successors

- **Finder:** an independent model-run test of the core and the Java client.
- **Symptom:** one client issued plain appends 1 to 5 while its packets to the leader were dropped for 5 s. The stream stored 2, 3, 4, 5, 1.
- **Cause:** the pipeline took the local failure of append 1 as its result, and sent the others through a follower. TCP delivered
  append 1 when the link returned. Every command that waits for its predecessor had this fault.
- **Why the simulation could not see it:** `PipelinedAppendWorkload` compared the order of acknowledged appends only.
- **Fix:** `RequestPipeline.abandonRequest` also fails the unsent commands that wait behind a command with an unanswered copy.
  A gateway still sends them, because its waiting commands come from concurrent requests.
- **Cost:** those commands fail with `UNAVAILABLE`, where they could have succeeded after a failover.
- **Limit:** the copy can still apply after a command that the caller issues after the failure.
- **Test:** `ResendSafetyTest.commandBehindAbandonedOneIsNotSent`, and the workload now checks unacknowledged appends too.

**Regression.** An independent model-run test found that the fix traversed the whole queue for each abandoned request. At 5,000 pipelined appends per
second to a shard that was down, the client's loop stalled for over a minute. The traversal now continues where it stopped
(`ResendSafetyTest.timeoutsOfManyPipelinedAppendsDoNotHangTheClient`).

**Still open.** That test also reordered pipelined HTTP appends, as in 0.2.0: the gateway starts a connection's next request after the 503 of an abandoned one.
Closing the connection after that 503 was not tried. `HttpConnectionTest.pipelinedAppendBehindAnAbandonedOneIsNotSent` is the expected failure.
