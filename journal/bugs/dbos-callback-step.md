# A DBOS step outside the workflow's async context ignored a lost commit

An independent model-run test of the DBOS adapter called `output.runStep` from a plain step through a process-wide job queue, and
dropped the commit for the whole write timeout. The next step got `IN_DOUBT`. Without a next step, the workflow succeeded and its stream was empty.

**Cause.** Outside a workflow's async context, `DBOS.runStep` only calls the function. `DBOS.isInStep()` is false there, so the adapter
logged the error and left the commit to a checkpoint that did not exist.

**Fix.** A call is [nested](dbos-step-in-plain-step.md) unless `DBOS.isInWorkflow()`, which is the condition under which DBOS writes a
checkpoint. The commit's error reaches the caller, whose retry writes again. The adapter has no other check of the DBOS context type.

**Cost.** As with any nested step, a caller without retries fails if the commit times out.

**Test.** `dbos.test.js`. Both cases also pass on real processes.
