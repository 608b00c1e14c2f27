# A Stop before the backend has stored the answer reaches only the page

A seeded random test of Stops and approvals showed it.

**Trigger.** The user stops while `startAnswer` is in flight, or after it has failed. A request that was sent before the Stop still starts
its workflow, which runs the approved tools. A reload restores the approvals that the backend has saved.

**Cause.** The manual's Stop request names only the chat, so the backend applies it to the previous answer.

**Fix left to try.** Send the `answerId` with the Stop, and let the backend record it for an answer that it has not started.

**Test.** An expected failure in `stopped-answers.test.js`. After a reload, `stop-simulation.js` accepts both outcomes for such calls.

**Final fix.** A Stop without an acknowledged start resends the start request with `isStopped`, which [starts the workflow as
stopped](../chat-decisions.md) or stops it. `chat-stops.test.js` asserts that.
