# A Stop keeps an approval if the page has replaced the answer's message

**Open.** An independent model-run test of the chat showed it in Chromium. No fix was tried.

**Trigger.** The page calls `setMessages` with other ids or a later answer, and the user approves a call and stops. That tool runs when the answer continues.

**Cause.** `markAnswerStopped` [uses the answer's message id](stop-misses-answer-before-page-message.md), which outlives its message.

**Fix left to try.** Store stopped approvals by approval id, and search for the message if the id is stale.

**Test.** An expected failure in `stopped-answers.test.js`.
