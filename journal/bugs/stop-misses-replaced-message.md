# A Stop kept an approval if the page had replaced the answer's message

An independent model-run test of the chat called `setMessages` with other ids or a later answer, approved a call and stopped. That tool ran
when the answer continued.

**Cause.** `markAnswerStopped` [used the answer's message id](stop-misses-answer-before-page-message.md), which outlives its message.

**Fix.** The transport also recognizes the answer's message by its approval ids. A Stop further applies to the last message with a tool call
after the user's last message, unless it [preceded the answer](stop-ends-approval-before-system-message.md).

**Cost.** If the page has loaded a later answer, a Stop ends the approved calls of both answers.

**Test.** `stopped-answers.test.js`, "a stop ends an approved call if the page has replaced the answer's message" and "a stop ends an approved
call of a later answer".
