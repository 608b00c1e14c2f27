# A Stop ends an approved call of an earlier answer

**Open.** An independent model-run test of the chat transport showed it on real processes. No fix was tried.

**Trigger.** That answer still has an open approval request. The approved tool does not run.

**Cause.** Since [that fix](stop-after-stream-end-keeps-approval.md), `markAnswerStopped` collects the approvals of all messages.

**Fix left to try.** Collect only those of the last message.

**Test.** An expected failure in `stopped-answers.test.js`.
