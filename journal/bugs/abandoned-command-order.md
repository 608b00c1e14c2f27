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

**Pipelined HTTP appends.** That test also stored 2, 3, 4, 5, 1 over one HTTP connection, as 0.2.0 does: the gateway started the connection's next request
after the 503 of an abandoned one. A write that the cluster answers with `UNAVAILABLE`, also inside a batch, or has not answered at all, now closes its connection
after the response. The gateway cannot know whether a pipelined request is still in transit, so each such response costs its client a new connection.
Tests: `HttpConnectionTest.pipelinedAppendBehindAnAbandonedOneIsNotSent` and `pipelinedDeleteBehindABatchWithAnAbandonedCommitIsNotSent`.

**What remained.** The copy could apply after a command that the caller issues after the failure. `AbandonedCommandTest` showed it.
`Producer-Seq` or `Stream-Seq` prevents it for appends. Of these options, only the reset was built:

| Option | Assessment |
| --- | --- |
| Hold the stream's commands until the abandoned connection answers | A dead leader never answers. An HTTP caller's next request can reach another gateway |
| Reset the connection before reporting the failure | It discards only what the sender's kernel still holds, not a copy at a paused leader, a relay or a proxy. It also makes the results of all other commands on that connection unknown |
| A sequence number per client, which the shard checks | It needs replicated state per client. Requests through two gateways have no common client |
| Each command has a deadline on the leader's clock, and its failure is reported only after it | It covers all callers, given a bound on clock drift. It changes the client protocol and the relay, and every failure then takes the whole timeout. The most promising |

**Attempt: reset the connection.** When `RequestPipeline` abandoned a create, a plain append without a producer or a delete without an incarnation on a connection that had been
silent for 3 s, it first closed that connection with `SO_LINGER` 0. Each run appended 0, then 1 during the fault, then 2 after the failure of 1.

| Run | Result |
| --- | --- |
| Three node processes, HTTP appends, nftables drops the gateway's packet with append 1 | 0.2.0 stored 0, 2, 1 on three of three streams. With the reset, all three stored 0, 2 |
| `AbandonedCommandTest`, with a simulated reset that ends retransmissions | Append 1 did not apply |
| The same, but the link holds the packets, as a proxy does | Append 1 still applied after append 2 |

The reset was not kept. It covers only packet loss on a silent connection, and it was not tested with TLS, failovers or random fault schedules.

**Fixed** with the last option: [deadlines on the node's clock](../request-order.md). A term ends the wait after an election, and the deadline is 3 s, not the whole timeout.
`AbandonedCommandTest` passes, also across two channels. The queued successors are sent again, and a 503 no longer closes its connection.
