# Stop started another answer

An independent model-run test of the chat transport pressed Stop during a tool call. With the AI SDK's standard `sendAutomaticallyWhen`,
the page started a second workflow, which finished the answer.

**Cause.** A stop gives each call a result, which makes the SDK's predicate true, and the SDK ignores the `abort` chunk. A stop before or
between activities writes no chunk at all, and had the same effect.

**Fix.** The transport ends such an answer with the finish reason `interrupted`, or with an `AbortError` for `ai` 6, which lacks that
reason. It recognizes it by a last step whose calls are all answered and that no `finish` chunk follows. Reacting only to `abort` would
have missed the stops without a chunk.

That rule alone was not enough. A later model-run test stopped an answer just after `start-step`, which the SDK does not publish, and after
the page had answered a call, which the stream does not show. An `abort` after any tool chunk now counts too. The same test saw
`onToolCall` run a call that the stop had ended, so such a call is now only displayed. A third test showed that a large attempt
can have the call and the `abort` in different events, which the transport now joins.

The join asks the cluster whether more records follow; see [chat-events-proxy](chat-events-proxy.md).

[late-stop](late-stop.md) covers a Stop that the activity does not learn of.

**Cost.** An answer that is written by hand needs a `finish` chunk to be continued after a worker's tool result.

**Test.** `stopped-answers.test.js`, and `examples.test.js` for the version that npm installs.
