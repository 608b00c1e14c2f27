# A workflow task whose stream was closed was retried without a limit

An independent model-run test found it.

**Symptom.** A Java child that outlived its root, or a workflow whose stream an administrator had closed, never passed its next `write`.

**Cause.** The plugin failed the task, and Temporal retries workflow tasks without a limit.

**Fix.** If the stream and its successors stay closed, the plugin replaces the task's commands with the non-retryable failure `EpochStreamClosed`, and evicts the instance.

**Cost.** The workflow's code cannot catch that failure, and a replay of the failed run does not match its last task.

**Regression.** An independent model-run test failed a workflow with a TTL that passed beside a prepared attempt. Such a stream is closed, but shows no reason until its end, so all three plugins took
the expiry for permanent. They now wait for the end. Until then, a write to a stream that an administrator has closed is retried too.

**Tests.** `BlockedWorkflowTest`: `workflowWhoseStreamIsClosedFailsAtItsNextWrite` and `expiryBesideAPreparedAttemptDoesNotFailTheWorkflow`.
