# An approval in a stopped answer was never sent

An independent model-run test of the chat transport stopped one tool and then approved another call of the same step. With `ai` 7, nothing happened.

**Cause.** The transport ends a stopped answer as `interrupted` ([stopped-answer-continues](stopped-answer-continues.md)). The SDK then sends
nothing automatically for that message, but the page still offered the approval.

**Fix.** The transport denies the open requests just before it reports `interrupted`, with the stop as the reason. Doing so in `writeAnswer`
would miss the stops that the activity does not see. An error result would be invalid, because the SDK allows it only after a granted approval.
Version 6 has no chunk for a response and does send the later approval, so its requests stay open.

**Cost.** A response that the user gives while the answer still streams is replaced by the denial if the answer is then stopped.

**Test.** `stopped-answers.test.js`, "denies an unanswered approval request".
