# An approval in a stopped answer was never sent

An independent model-run test of the chat transport stopped one tool and then approved another call of the same step. With `ai` 7, nothing happened.

**Cause.** The transport ends a stopped answer as `interrupted` ([stopped-answer-continues](stopped-answer-continues.md)). The SDK then sends
nothing automatically for that message, but the page still offered the approval.

**Fix.** If the stream leaves an approval request open, the transport ends the answer with an `AbortError`, as it does for version 6. The SDK
then continues nothing by itself, but sends a later response. The first fix denied the requests, and [was removed](stop-denies-completed-call.md).

**Cost.** `onFinish` gets `isAbort` instead of `interrupted` for such an answer.

**Test.** `stopped-answers.test.js`, "leaves an approval request open, and its response is sent".
