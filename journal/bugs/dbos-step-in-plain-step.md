# Steps inside a plain DBOS step failed, lost records or blocked the stream

An independent model-run test of the fixes for [nested steps](dbos-nested-step.md), [zombies](dbos-zombie-step.md) and
[unserializable results](dbos-unserializable-result.md) found three regressions. Each needs an `output.runStep` inside a plain DBOS step.

| Symptom | Cause | Fix |
| --- | --- | --- |
| The second call got `append after prepare or abort`, or lost its records if an overlapping sibling failed | The adapter found the caller's attempt by `DBOS.stepStatus`, which siblings share | An `AsyncLocalStorage` holds the enclosing attempts, so only descendants join one |
| A parallel step aborted a nested step whose commit was in flight | A task that was not pending and had no checkpoint counted as failed | A task of this execution without a checkpoint has failed only if its `runStep` call threw |
| After a kill between `prepare` and the commit, a recovery that omitted the call got `IN_DOUBT` | The reference named the caller's step, whose checkpoint has no writer id | The reference names a step id that never has a checkpoint, so the next execution or the resolver aborts the attempt |

**Rejected.** Counting a task as running only until its commit returns. The commit can complete between a parallel step's `IN_DOUBT`
reply and its `getOutcome` call, and that step then got `OUTCOME_CONFLICT`.

**Cost.** An execution keeps one number per failed step. If a nested step commits and its workflow ends between the resolver's listing
and its `getOutcome` call, the resolver sends an abort, which the cluster refuses.

**Open at first.** An attempt that the 0.2.0 adapter prepared still names its caller's step. If this adapter recovers the workflow and the caller
completes without a write, the next step gets `IN_DOUBT` until an operator decides the attempt. The 0.2.0 adapter also returned
after a lost commit, so the caller's checkpoint fits both outcomes. Resolving earlier runs at the workflow's start would precede that
checkpoint, but a cluster outage would then delay or fail each recovery outside its steps' retries.

**Test.** `dbos.test.js`.
On real processes, 725 random workflows with kills, pauses and an upgrade from the 0.2.0 adapter matched their checkpoints.
Another 200, with overlapping steps inside plain steps and delayed commits, matched their results.

**Final fix.** [Nested steps are refused](dbos-nested-step.md). An execution also lists the checkpoints at its start. An earlier run's attempt whose
step was not among them has failed, whatever this execution checkpoints later. It decides those attempts before its first step, so a workflow that
writes nothing more is covered too. Comparing the checkpoint's start time with the `prepare` was rejected: they come from two clocks, and an error
would withdraw records. An attempt stays undecided if the cluster is down for the whole recovery, or if 0.2.0 itself checkpointed the caller.

**Why no adapter can decide those.** Take a plain step that calls `output.runStep` under 0.2.0, catches its errors and returns nothing. The cluster applies the nested `prepare`.

| | History 1 | History 2 |
| --- | --- | --- |
| The reply to `prepare` | Arrives | Is lost, so the call throws |
| The adapter sends | A commit, which is lost and only logged | An abort, which is lost and only logged |
| The nested call | Returns, so its records must commit | Has failed, so they must be withdrawn |

Both leave the same prepared attempt, with the same epoch, writer, reference and records. Both leave the same checkpoint: the caller's step id, name, times and
empty result. DBOS stores nothing for the nested call, and a replay skips the caller, so its code cannot be asked again. Any rule on that data therefore loses
records in history 1 or shows a failed call's in history 2. A caller that does not catch has such a pair too: its retry omits the call, and DBOS stores no attempt number.
A recovery during an outage of the cluster adds a checkpoint of the same form, which does not say which execution wrote it.

Answering `lost` would end the wait, but would delete records that an operator can still commit. So the outcome stays `unknown`, and the manual states that limit.
## Running workflows change their adapter

The changelog said that running workflows keep their copy of the adapter, because DBOS recovers them under their own application version. That version hashes only the workflow functions' source,
so a new `adapter.js` alone does not change it. Eight runs therefore started a workflow with the adapter and client of 0.2.0 or 0.3.0, and finished it with the current adapter or resolver: after a kill before the checkpoint,
before the commit and in the second step, and with dropped commits. Each ended with the right records.
