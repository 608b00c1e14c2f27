# An unserializable DBOS result blocked the next step

An independent model-run test of the DBOS adapter caught a step's serialization error. The next step failed with `IN_DOUBT`.

**Cause.** DBOS stores no checkpoint for that step, so its prepared attempt counted as `running`.

**Fix.** While an execution owns the workflow, only its pending steps can add a checkpoint. It answers `failed` for any other attempt
of its workflow that has none.

**Test.** `dbos.test.js`.
