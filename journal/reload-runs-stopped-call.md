# A reload ran a stopped call

An independent model-run test of the chat transport reloaded stopped answers. `onToolCall` ran a call of an attempt with
`sendFinish: false`, and a call with an approval request.

**Cause.** A replay recognized a stopped call only by an error result, or by `finish` directly before `abort`.

**Fix.** One rule replaces both: the page does not run a call that has no final output before an `abort` in or directly after its attempt.

**Test.** `stopped-answers.test.js`, "a replay applies the workflow's abort chunk".
