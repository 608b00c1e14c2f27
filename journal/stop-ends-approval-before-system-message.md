# An early Stop of an answer to a system message ends an earlier approval

**Open.** An independent model-run test of the chat showed it in Chromium. No fix was tried.

**Trigger.** The Stop precedes the result of `startAnswer`, and an earlier answer has an approved call. That tool does not run.

**Cause.** The answer has no message yet, so the [search for a reloaded page](stop-misses-answer-before-page-message.md) finds the earlier answer.

**Fix left to try.** Skip that search if `sendMessages` created the answer's state.

**Test.** An expected failure in `stopped-answers.test.js`.
