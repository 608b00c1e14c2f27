# Stop left an approved tool call without a result

An independent model-run test of the chat transport pressed Stop while an automatically approved tool ran. The call stayed
`approval-responded`, and the next request ran the tool again.

**Cause.** `writeAnswer` took `tool-approval-request` for the call's end, and ignored the policy's response. It also ended calls with
`tool-input-error`, which the SDK applies only within the current step, so a call of an earlier step got a second part.

**Fix.** An approval response reopens the call, and a call whose input is complete ends with `tool-output-error`.

**Test.** `stopped-answers.test.js`.
