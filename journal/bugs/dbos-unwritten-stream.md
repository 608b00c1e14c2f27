# A DBOS workflow that never wrote got no end marker

An independent model-run test of the DBOS adapter failed a workflow before its first step. Its reader waited forever.

**Cause.** Only a step created the stream, and the resolver lists only existing streams.

**Fix.** `createWorkflowStream` opens and aborts an attempt of task 0, which leaves the workflow's reference. `openWorkflowStream` calls
it, and so does the caller that enqueues a workflow. The example derives the stream from the workflow id, because a fork repeats the
arguments and wrote into the original's stream.

A later model-run test cut the worker off from the cluster until the workflow had failed, so the worker now repeats a failed creation.

**Cost.** Three requests per workflow.

**Test.** `dbos.test.js`.
