# Audit of the tests that changed since 0.2.0

An independent model-run review read the changes to existing tests, harnesses, checkers, models and workloads, and the later changes to
tests that were added since. It wrote none of them. The verdicts without a change rest on reading.

## Weaker, and restored

| File | Weakening | Now |
| --- | --- | --- |
| `TtlRenewalTest` | Two waits rose from 2 to 6 s and from 3 to 7 s | The earlier limits are [expected failures](expiry-after-unreachable-reader.md). The later ones remain |
| `UnknownVoterClockTest` | `wrongClockIsNotConfirmed` corrected the fast clock before the valid open | That open also precedes the correction, as an expected failure |
| `AttemptTextTest` | The refusals of a close inside the attempt's own character, and of a continuation of aborted text, were dropped | Expected failures. Text after a committed, incomplete character is accepted on purpose |
| `LostSplitTest`, `LostMembershipTest` | Returning nodes got the forced map in advance, which no operator supplies | Six scenarios also run with the nodes' own maps. Five pass, and the one with a running child is an expected failure either way |
| `DeadlineTest` | It no longer checked that an expiry is early by at most the founding error | A plain test |
| `SlowPeerLinkTest` | The expected failure omitted the entry's commit | It has both assertions |
| `temporal-ownership.test.js` | The case of a reset after a run without a stream was deleted with its fix | An expected failure, as in Java |
| `node-failure.test.js` | It ignored every error before the pause | Only those of a stalled node pass: starvation, isolation, or 1 s of silence |

## Changed by a deliberate change of behavior

| File | Verdict |
| --- | --- |
| `LostLogTest` | The superseded voters now report the loss, so every node is forced. It has nine cases instead of two, and checks the records |
| `RecoveryModel`, `RecoveryModelTest`, `ModelScenario`, `MembershipChangeTest` | Recovery awaits only promotable learners. The earlier model scenarios keep their budgets. The model passes no `CommittedVoters`, so it does not cover that rule |
| `RecoveryTest`, `GroupChecker` | One node may [replay its own entries](salvaged-term.md) once |
| `RequestPipelineTest`, `ChannelFailoverTest`, `AdminCommandsTest`, `StreamNamingTest`, `DeletedNameClockTest`, `ReferenceModel`, `LogModel`, `TextValidatorTest`, `TextResumeTest`, `SalvageTest`, `text.test.js`, `nginx.test.js`, `request-timeouts.test.js`, `stopped-answers.test.js`, `late-stop.test.js`, `use-chat.test.js` | Another expected result, checked as exactly |
| `CutLinkTest` | A tail now moves to a follower, so the offsets in a snapshot count as delivered |
| `RowCodecTest`, `WireFormatTest`, `SessionGuardTest`, `PeerInputTest`, `PositionParserFuzzTest`, `temporal-activities.test.js` | New formats |
| `chat.js` | It passes `getMessages`. The two test files that used it in 0.2.0 also passed without that |
| `StreamOwnershipTest`, `RandomOwnershipTest`, `LongRunChainTest`, `LogSpaceTest`, `LoweredLimitTest`, `OpenStarvationTest`, `temporal-long-chain.test.js`, `temporal-outage.test.js` | A fix was undone or is incomplete. Each loss is a known issue with an expected failure |

## Relaxed without such a change, and kept

[The large tests](large-tests.md) has the measurements, which this review did not repeat.

| File | Verdict |
| --- | --- |
| `RandomWorkflowTest` | Seeds and steps are unchanged. A signal in the task that completes in an early resumption is no longer covered, because the SDK hangs there without the plugin too |
| `BoundedMemoryTest` | It samples the heap after 65 s instead of 10 s, with the same limit and load. It accepts a resent batch, and then requires its records |
| `SecuredFaultsTest`, `JavaReader`, `MixedLoad`, `StreamLoad` | That test alone may reopen a reader, and only before the first fault |
| `LogRetentionTest` | It awaits a reinstatement between pauses. `SuspensionTest` has the omitted case as a known issue |
| `bin/test` | The conformance suite runs alone. The large tests were added |

## Stricter

`QuorumObserver` and `Simulation` exempt fewer waits. `ReaderChecker`, `CheckingReader` and `TailCursorPropertiesTest` also check the order of
withdrawals, and `AgentScenario` and `RecordedReader` pause readers. `SmallHeapTest` and most of `SplitDurabilityTest` use the defaults again;
the latter's second planted bug has a passing control. Three workloads have their heavier values back. `ReleasedDataTest`, `OutputBudgetTest`,
`TailFailureTest`, `PlannerTest`, `EarlyResumptionTest`, `PreparedFailuresTest`, `EpochStreamClientTest`, `answer-shapes.test.js`,
`examples.test.js`, `temporal-failures.test.js` and `dbos.test.js` keep their limits, and gain cases or assertions.

The other files changed in signatures, imports, options for new cases or harness errors. The two reset tests that now signal after the first
task keep their assertions; they had raced with a signal that the reset preserved.
