# An approval in an earlier answer ran its tool twice

An independent model-run test found it on real processes.

**Symptom.** After a later question, a reloaded page and the first page each had their approval of one call accepted.

**Cause.** The reloaded page knew only the latest answer, and started a continuation of the message, although the message's own workflow still waited.

**Fix.** For such a continuation, `startAnswer` returns the workflow that wrote the message, as long as Temporal has it. We first thought of running workflows only, but a stale page would then repeat a call that the ended one had run.

**Tests.** `chat-actions.test.js`: the approval in an earlier answer, in both orders.
