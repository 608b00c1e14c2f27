# With `ai` 6, a Stop or a reload erased a tool's input

An independent model-run test of the chat transport stopped a tool that had a preliminary result, and reloaded while an approved tool ran.
In both cases the next question sent the model a call without input. After the reload, `validateUIMessages` also refused the conversation.

**Cause.** The transport sets an input without `onToolCall` through `tool-input-error`. Version 6 stores that input as `rawInput`, which a
result clears. It also ignores `tool-approval-response`, which left an approval without `approved`.

**Fix.** With version 6, the transport sets the input through `tool-input-delta`, and a replay omits answered approvals. A denied call
becomes an error with the text that the SDK sends to the model for a denial. A replay also keeps the `rawInput` of an invalid call.

**Open at first.** The approval response itself is lost. Version 6 starts a replay with an empty message, and none of its chunks sets
`approved`. So an approved call is `input-streaming` until its result, and the next prompt omits it if the answer fails before that.

**Test.** `ai-version-6.test.js`, which installs `ai` 6.0.359. Its last test shows the open part.

**Final fix.** With version 6, the transport passes each response in the stream to the chat's `addToolApprovalResponse`, so a reload keeps it.
`ai-version-6.test.js` asserts that.
