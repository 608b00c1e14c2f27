# A Stop kept an approval if the page had added a message

An independent model-run test of the chat transport approved one of two calls, added a notice with `setMessages`, stopped, and approved the
other call. Both tools ran.

**Cause.** Since [that fix](stop-ends-earlier-approval.md), a Stop took the chat's last message for the answer's.

**Fix.** The transport stores the id of each answer's message. If it has none, as after a reload, it takes the last message with a tool call
that follows the user's last message.

**Cost.** None known.

**Test.** `stopped-answers.test.js`, "a stop ends an approved call if the page has added a message after the answer" and "a stop in a reloaded
page skips a message that the page has added". The first case also passes in Chromium.
