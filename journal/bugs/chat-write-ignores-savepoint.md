# A failed savepoint kept the chunks of the chat callback's `write`

An independent model-run test found it on real processes.

**Symptom.** The page and the saved message had the failed block's data part.

**Cause.** That `write` passed no savepoint, and the message was built from a separate list that knew only the answer writer's rollbacks.

**Fix.** It writes in the caller's savepoint, and the message omits every savepoint that has no records left.

**Tests.** `chat-actions.test.js`: a failed savepoint withdraws the callback's chunks.
