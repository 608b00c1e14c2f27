# A forked DBOS workflow's stream lacked the steps before the fork

An independent model-run test found it on real processes.

**Symptom.** The stream had only the repeated steps, and ended as `completed`.

**Cause.** A fork inherits checkpoints, whose writer ids name the original's stream. Its replay only repeated those commits.

**Fix.** The replay copies each inherited step as an attempt of the same task. A recovery first claims its run, which decides all earlier copies, and then skips the tasks that have commits.

A second test found that a recovery copied a trimmed step again. It now skips a step that precedes a retained one, and fails if the trim has left no evidence.

**Cost.** A fork holds the original's records in memory, and fails if they are deleted or trimmed, or if the cluster is unavailable during the copy.

**Tests.** `dbos.test.js`, with a kill on each side of the copy's commit.
