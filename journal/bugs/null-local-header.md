# A local activity with a null header blocked its workflow

**Found by** an independent model-run test of the [innermost interceptor](inner-workflow-interceptor.md), on real processes. No release has this bug.

**Symptom.** A later plugin's interceptor started a local activity with a null header, which the SDK accepts. The workflow task failed with a `NullPointerException`.

**Cause.** `OutputRegistry` dereferenced the header.

**Fix.** `registerLocalActivity` treats null as an empty header. The TypeScript SDK's headers cannot be null.

**Test.** `NullLocalHeaderTest`.
