# A pipelined open overtakes a refused one

This known issue was found in the [large tests](large-tests.md). A leader refuses one task's `open` as
`OVERLOADED`, and accepts the next task's, which was already in flight. The resent `open` gets `FENCED`. No acknowledged record is lost.

**Attempt.** `PendingRequest.mayFollow` held an `open` while its producer had an unanswered `open` of another task that it did not list as
concurrent. That ended the overtaking, and was not kept, because it caused two worse bugs:

- Each task takes a commit round trip. Two HTTP batches of 2,500 tasks on one stream, on three local nodes without overload, took 0.25
  and 0.26 s before. With the change, both reached the node's timeout of 5 s, and 2,824 and 1,024 of their 10,000 operations got 503.
- Another producer's commit waits behind the held `open` while the first is refused. Outcomes must flow under overload, since they free memory.

**Narrowed.** The [resend of a refused `open`](parallel-opens-resend-records.md) omits the opens that would fence it. Once it succeeds, the others are
pipelined again, and commits of opened attempts never wait. Opens that are in flight together can still overtake each other.

**Not built.**

| Option | Assessment |
| --- | --- |
| A node remembers each refused `open`, and refuses its successors | The session, the relay and the leader each need that state under overload. Only a timer can end it, because the resend may never come |
| An `open` names its unanswered predecessor, and the leader refuses it until that has arrived | No round trip and no timer, but a new version of the client protocol. The most promising |

**Tests.** `RequestPipelineTest.openDoesNotOvertakeTheRefusedOpenOfAnEarlierTask` showed it.
`commitIsSentWhileOpensOfItsStreamAreRefused` fails with the attempted change.

**Fixed** with the second option: [the leader orders the commands](../request-order.md). That test is now a plain one.
