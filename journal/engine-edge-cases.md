# Checking the protocol against engines' edge cases

Workflow engines lose outcomes, reuse attempt numbers and run code twice. This entry says how the
[attempt protocol](../docs/protocol.md) handles 33 such cases. The tests are in `core/src/test`, and exercise the cluster's part.
**Adapter** marks a duty of the code that connects an engine, which the cluster cannot check. **Outside** marks what is outside the
scope of any stream service. A number refers to another case.

## Outcomes

| # | Situation | Handling | Test |
| --- | --- | --- | --- |
| 1 | A commit is lost and the next task writes | The successor gets `IN_DOUBT` until the commit is delivered | `OutcomeTest.successorCannotPrepareUntilALostCommitIsDelivered` |
| 2 | An attempt fails, its retry never contacts the cluster, and a later task writes | An unprepared attempt is withdrawn at once. A prepared one is in doubt until it is aborted | `OutcomeTest.abortOfAnInDoubtAttemptLeavesNoOffsetGap` |
| 3 | A commit is lost and the following tasks write nothing | The cluster sees the same as in 2, so it infers nothing from task numbers | The tests of 1 and 2 use the same epochs with opposite outcomes |
| 4 | A failed and a completed attempt share an event id | They are attempts of one task, and an outcome names the full epoch | `FencingTest.retryWithdrawsAnUnpreparedAttemptBeforeItsFirstRecord` |
| 5 | The engine discards a speculative task and reuses its numbers | The writer ids differ, so records never mix. **Adapter:** treat a discard as failure, and use the start time as the attempt number | `FencingTest.secondWriterOfAnEpochAffectsNothing` |
| 6 | The completion call fails ambiguously, but took effect | The attempt stays prepared without a time limit. **Adapter:** do not abort | `FencingTest.timeoutWithdrawsOnlyUnpreparedAttemptsAndKeepsTheFence` |
| 7 | The resolver asks during the completion call | **Adapter:** answer "running". The cluster gets no request | As 6 |
| 8 | No successor ever opens | The attempt waits for the resolver | As 6 |
| 9 | A commit is late or repeated | The commit gets the original offsets or `ALREADY_RESOLVED`, and changes nothing | `OutcomeTest.repeatedCommitReturnsItsOffsetsUntilTheOutcomeIsDropped`, `OutcomeTest.repeatedCommitReturnsItsOffsetsAfterClose` |
| 10 | An abort overtakes its open | The abort fences the epoch, creating the stream if necessary | `OutcomeTest.abortBeforeOpenFencesEvenInAnAbsentStream` |
| 11 | An attempt writes to several streams, and some commits are lost | Each stream resolves its commit as in 1. **Outside:** the streams do not become visible atomically | As 1 |
| 12 | The engine's history is gone before an outcome is known | The records stay uncommitted until an operator commits, aborts or deletes. Expiry waits too | `StreamLifecycleTest.expiryClosesFirstAndWaitsForOutcomes` |
| 13 | A completion is buffered outside the history, or a cancellation is only requested | **Adapter:** neither is a failure; answer "running" or "unknown" | As 6 |
| 14 | An older attempt completes after its retry has started | A prepared attempt is only hidden, so it can commit | `OutcomeTest.hiddenAttemptCanStillCommit` |
| 15 | A workflow is retried or reset after some tasks committed | **Outside:** those tasks completed, so their records stay. Readers see the new run in the epoch; use a new stream to start empty | None |

## Epochs

| # | Situation | Handling | Test |
| --- | --- | --- | --- |
| 16 | The engine restarts its attempt counter | Attempt numbers are compared only within a task. **Adapter:** if they can restart within one, use a timestamp | `OutcomeTest.contradictingOutcomeIsRefused` (attempt 1 in two tasks), `RowCodecTest.extremeEpochsSurviveARestart` |
| 17 | The live attempt has a lower epoch than a dead one | If the live attempt is unprepared, it is refused and the engine retries. If it is prepared, it can commit. No completed write is lost | As 4 and 14 |
| 18 | A zombie's first write follows a retry that wrote nothing | **Adapter:** open every retry when it starts. Otherwise the zombie's records are staged, and withdrawn later as in 2 | `FencingTest.successorThatWritesNothingStillFencesAZombie` |
| 19 | A zombie has a stale view of other tasks | A refused `open` has no effect, and neither has its list of concurrent tasks | `FencingTest.refusedOpenFencesNothing` |
| 20 | Two executions use one epoch | The second writer is refused | As 5 |
| 21 | Runs are skipped or forked, an old run has higher task numbers, or a workflow id is reused | The run is compared first, and may jump. **Adapter:** give each fork or reuse a higher run number, never one copied from its parent | `FencingTest.laterRunFencesEveryTaskOfEarlierRuns` |
| 22 | The engine fails over to an asynchronous replica and loses a completion | **Outside:** a commit is final. Repeating the task is refused until the engine moves to a higher task or run | As 23 |

## Writes and order

| # | Situation | Handling | Test |
| --- | --- | --- | --- |
| 23 | Replay, a query or a validator runs code that writes | A finished task is refused. Records are never deduplicated across epochs. **Adapter:** suppress these writes | `FencingTest.replayOfACommittedTaskIsRefused` |
| 24 | A resend has different batch boundaries | Deduplication is by record. Gaps and records after `prepare` are refused | `FencingTest.resendIsDeduplicatedHoweverItIsBatched`, `FencingTest.resentPipelineSucceedsWithoutAChangeAfterARetryASuccessorAndAClose` |
| 25 | A step's commit is lost and a dependent step finishes | Within a producer, as 1. Across producers, `open` lists the prepared attempts, and the client resolves them before it prepares | `FencingTest.producersHaveSeparateFencesAndShareCommitOrder` |
| 26 | A local activity outlives its workflow task, or succeeds inside one that fails | **Adapter:** make it a task of its own, name it as concurrent, and report it completed only once its marker is in the history | As 30 |
| 27 | A retry resumes from a heartbeat checkpoint | The earlier attempt's records are withdrawn. **Adapter:** write the prefix again; a retry cannot adopt it | As 4 |
| 28 | A task that closes the stream fails, or a closed workflow is reset | The close takes effect at commit, and the end marker waits for prepared attempts. **Outside:** a closed stream cannot reopen, so a reset needs a new stream | `StreamLifecycleTest.abortUndoesAStagedClose`, `StreamLifecycleTest.stagedCloseTakesEffectAtCommitAndTheEndMarkerWaitsForPreparedAttempts` |

## State size and scale

| # | Situation | Handling | Test |
| --- | --- | --- | --- |
| 29 | A chain of runs never ends | The producer's row keeps its size, and age alone removes no fence | `BoundedStateTest.millionAttemptsOverTenThousandRunsLeaveTheProducerRowTheSameSize`, `BoundedStateTest.emptyStreamKeepsItsFencesForMonths` |
| 30 | A step that was scheduled early starts late | It stays writable while higher tasks name it as concurrent | `FencingTest.concurrentTaskMayOpenAfterTheHigherTaskThatNamedItHasCommitted` |
| 31 | A zombie writes to a deleted stream | `append` creates nothing, and `open` is refused by its start time | `StreamLifecycleTest.zombieIsRefusedAfterCloseDeletePurgeAndNameReuse`, `StreamLifecycleTest.commandsForAnEarlierIncarnationAffectNothing` |
| 32 | Tens of thousands of retries would exceed the engine's rate limit | Withdrawing an unprepared attempt needs no engine call | As 4 |
| 33 | The worker dies between completion and commit | **Outside:** the cluster publishes when the outcome arrives, so this delay is set by the successor or the resolver's idle threshold | None |
