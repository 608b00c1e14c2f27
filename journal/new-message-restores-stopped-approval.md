# A new message restores an approval from before a Stop

**Open.** An independent model-run test of the chat transport showed it on real processes. No fix was tried.

**Trigger.** The user approves one of two calls, stops after the stream's end, sends a message, and approves the other. Both tools run.

**Cause.** Any answer clears `approvalIdsToEnd`.

**Fix left to try.** Keep those ids per message.

**Test.** An expected failure in `stopped-answers.test.js`.
