# An approval in an earlier answer ran its tool twice

An independent model-run test found it on real processes.

**Symptom.** After a later question, a reloaded page and the first page each had their approval of one call accepted.

**Cause.** The reloaded page knew only the latest answer, and started a continuation of the message, although the message's own workflow still waited.

**Fix.** For such a continuation, `startAnswer` returns the workflow that wrote the message, as long as Temporal has it. We first thought of running workflows only, but a stale page would then repeat a call that the ended one had run.

**Regression.** A test of the fix found that a workflow also counted as the owner of calls that a later continuation had added. It now must have as many calls in its stream as the message has. Those of a continuation **can still run twice,** because the message does not name their workflow.

**Tests.** `chat-actions.test.js`: the approval in an earlier answer, in both orders.
