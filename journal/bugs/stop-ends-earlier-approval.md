# A Stop ended an approved call of an earlier answer

An independent model-run test of the chat transport approved one of two calls, sent a message, stopped its answer, and approved the other call.
The first tool did not run.

**Cause.** Since [that fix](stop-after-stream-end-keeps-approval.md), `markAnswerStopped` collected the approvals of all messages.

**Fix.** It collects those of [the latest answer's message](new-message-restores-stopped-approval.md).

**Test.** `stopped-answers.test.js`, "a stop keeps the approval of an earlier answer" and "a stop of an answer that continues an earlier message".
The case also passes in Chromium.
