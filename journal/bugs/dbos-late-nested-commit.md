# A late nested DBOS commit failed the next step

An independent model-run test of the DBOS adapter paused a worker between the `prepare` and the commit of a
[step inside a plain step](dbos-step-in-plain-step.md). The worker resumed between the recovery's `IN_DOUBT` reply and its abort.
The recovery got `OUTCOME_CONFLICT`, and the workflow failed. A commit that timed out and arrived late did the same within one execution.

**Cause.** The adapter counts such an attempt as failed because it has no checkpoint, but a nested step commits without one.

**Fix.** Both `prepare` calls of the adapter are retried after `OUTCOME_CONFLICT`, at most 16 times. The cluster has then decided the
predecessor, so it no longer blocks the call. Either outcome is valid for a nested step whose caller never got its result.

**Cost.** The refused abort still counts as an outcome conflict. A conflict with another cause, such as an operator's concurrent
decision, is also logged instead of failing the step.

**Test.** `dbos.test.js` has both cases. The paused worker also passes on real processes.
