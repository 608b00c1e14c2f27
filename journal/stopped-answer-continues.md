# Stop started another answer

An independent model-run test of the chat transport pressed Stop during a tool call. With the AI SDK's standard `sendAutomaticallyWhen`,
the page started a second workflow, which finished the answer.

**Cause.** A stop gives each call a result, which makes the SDK's predicate true, and the SDK ignores the `abort` chunk. A stop before or
between activities writes no chunk at all, and had the same effect.

**Fix.** The transport ends such an answer with the finish reason `interrupted`, or with an `AbortError` for `ai` 6, which lacks that
reason. It recognizes it by a last step whose calls are all answered and that no `finish` chunk follows. Reacting only to `abort` would
have missed the stops without a chunk.

**Cost.** An answer that is written by hand needs a `finish` chunk to be continued after a worker's tool result.

**Test.** `stopped-answers.test.js`, and `examples.test.js` for the version that npm installs.
