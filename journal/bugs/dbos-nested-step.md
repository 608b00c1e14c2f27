# A nested DBOS step duplicated its records and fenced the recovery

An independent model-run test of the DBOS adapter called `output.runStep` inside another one. The nested step's records committed
once per attempt of the caller, and ahead of the caller's. After a restart, the workflow's next step got `FENCED`.

**Cause.** Inside a step, `DBOS.runStep` only calls the function, and the adapter took its return for a checkpoint. The call also
used a task number. A replay skips the call, so the next step got that number again.

**Fix.** A nested step writes to its caller's attempt. [Each execution is a run](dbos-zombie-step.md), so task numbers need not be
equal in a replay. That also recovers the workflows whose nested steps ran under 0.2.0.

**Cost.** If the caller catches a nested step's error, that step's records commit with the caller's.

**Open at first.** If the caller is a plain DBOS step or another stream's, the records still commit once per attempt of the caller. A recovery
inside such a caller now repeats them too, where its first attempt got `FENCED`. The adapter cannot add a writer id to that caller's
checkpoint, and DBOS does not store which attempt completed, so a failed attempt with a retry that does not write looks like a
completed one. Refusing the call would fail workflows that run under 0.2.0. The guide now tells users to convert the caller too.

**Test.** `dbos.test.js`.

**Final fix.** `output.runStep` throws outside workflow code, so every attempt has a checkpoint of its own. That deleted the joining of callers'
attempts, commits without a checkpoint, and the retry of `prepare` after such a commit. A step passes `write` to the functions that it calls. Running
workflows keep their copy of the adapter, because DBOS recovers a workflow under its own application version.
