# A new message restored an approval from before a Stop

An independent model-run test of the chat transport approved one of two calls, stopped after the stream's end, sent a message, and approved
the other call. Both tools ran.

**Cause.** The approvals that a Stop must end were stored for the chat, and any answer cleared them.

**Fix.** A Stop applies to one message, that of the latest answer. The transport stores the approvals under that message's id, and only an
answer that continues or replays that message clears them. The same rule fixes [stop-ends-earlier-approval](stop-ends-earlier-approval.md).
A [later fix](replay-restores-stopped-approval.md) replaced the message id with the approval id.

**Cost.** The page keeps the ids of a stopped message that is never continued.

**Test.** `stopped-answers.test.js`, "a stopped call stays ended after an answer to another message". The case also passes in Chromium.

**A false report.** A fuzzer of Stops reported a continued answer in 3 of 17,407 runs, and in 1 of 8,854 before and 1 of 6,365 after this fix.
It takes every status but `ready` for a running answer. Its `startAnswer` throws on a continuation, which sets the status `error`, so it could
press Stop after a regular continuation. The variant that records the order gave four of those five reports, each with the continuation first.
