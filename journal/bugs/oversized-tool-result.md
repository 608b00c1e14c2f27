# A large or deeply nested tool result made an answer hang

An independent model-run test found it on real processes.

**Symptom.** The workflow task that scheduled the next model call exceeded Temporal's payload limit, or the cluster refused the chunk. Both were retried without a limit, despite a Stop.

**Cause.** Only the size of a page's result was checked.

**Fix.** A workflow tool's result has the same limit, and both have the cluster's limit on depth. A model call whose input still cannot fit fails the answer. The patch marker is written only when a limit applies.

**Tests.** `chat-actions.test.js`: the errors that the model gets, and the model's own output.
