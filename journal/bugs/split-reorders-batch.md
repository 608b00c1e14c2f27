# A split reordered the attempts of a batch

An independent model-run test of the core sent batches of 9,840 operations while their shard split. Every operation got 200, but the
attempts of one stream committed as p14 to p19, then p0 to p13. No node was overloaded. Release 0.2.0 does the same.

**Cause.** Attempt commands are pipelined, and nothing stopped a later one while an earlier one awaited its resend. There were three paths:

| Path | Fix |
| --- | --- |
| `NotLeader` responses freed the connection's window, so the rest of the send queue went out first | The pipeline takes its unsent requests out of that queue |
| Commands were in flight when the node served again, after a split or an election | The session's `ResendBarrier` refuses the stream's attempt commands until the client has sent `REFUSAL_ACK` for each refusal |
| A relay timed out the first commands, and forwarded the later ones when it reached the leader | The relay fails the connection's later commands for the stream too, and has its own barrier |

The client acknowledges refusals of abandoned requests too, so a barrier needs no timer, and ends even if the resend goes to another node.
A barrier does not answer `NotLeader`, because that would make the client forget a leader that it has just learned.

`OVERLOADED` starts no barrier, because outcomes must then pass refused opens. [That known issue](overtaken-open.md) stays open.

**Cost.** Version 2 of the client protocol has one more message. An unacknowledged refusal takes 192 bytes of connection memory, and starts
no lasting barrier if that memory is full. Clients of version 1 get no barrier.

**Tests.** `RequestPipelineTest.queuedCommitDoesNotOvertakeCommitsThatASplitRefused` and `ResendOrderTest`. The last two paths were
reproduced only with real sessions on a simulated network.
