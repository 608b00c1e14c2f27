# The large tests in CI

## Problem

`bin/test` did not run the tests behind `-Daudit.large=true`. In a model-run audit on a busy machine, three of their cases failed.

## Causes

| Test | Cause | Change |
| --- | --- | --- |
| Two cases of `LogRetentionTest` | They paused the next node before the previous one's [suspension](../voter-suspension.md) had ended, and no status showed that end | `settled` now covers it, and the test waits for `settled` |
| `BoundedMemoryTest`: 5.5 MB of growth against a limit of 4.2 | It measured the slabs of unwritten records, not retained state | It measures the heap after 65 s instead of 10 s |
| `RandomWorkflowTest`: 3 of 40 seeds hung on a busy machine | Temporal's Java SDK threw "Signal received after workflow is completed" in every retry of a task | The seeds that end as those did wait for a timer before they complete |
| `SecuredFaultsTest`, on a busy machine | A reader's first subscription took over 5 s after the nodes' start, which the client reports by design | This test alone reopens a reader that has had no event, and starts its faults once each has one |

All three hung seeds end with the cancellation of a child under `WAIT_CANCELLATION_REQUESTED`, as 14 of the 40 do. The SDK then resumes the workflow before it has handled the
task's remaining events, so the workflow can complete before a signal of that task. In a model-run probe, 15 of 15 such workflows hung without the plugin too.
Those seeds run a second time with evictions, and without signals or the timer. A directed case completes a workflow there after an eviction in every task.

Two heap dumps during the million attempts had 14.7 and 14.8 MB of slabs, in open write batches and in `SlabPool`. Their size follows the write rate of the last minute.
The test waited 10 s, but its background load keeps a batch open for 20 s, and a free slab stays pooled for up to 40 s. The same slabs in the first sample could
have hidden a leak of 13 MB. The limit and the load are unchanged. From 100,000 to 1,000,000 attempts, the heap now grows from 16,843 to 17,584 KiB.

Its first run beside the other tests failed twice more. The test nodes' fault-injecting disk kept every write to `wal.end`, which is never
synced; a class histogram showed 20,000 more of them, and it now keeps only the last. And a gateway resent a batch of 500 whole attempts, of which
only the last 8 still had their offsets. The test took the others for uncommitted, although their commits said `ALREADY_RESOLVED`. It now
expects their records, if a committed attempt's refused `open` proves the resend.

## Schedule

The large tests run in a second Maven process beside the others. `LoopbackPorts` reserves ports across processes. The three cases that limit real delays run only in `bin/test large`.

## Exemptions that followed a failing run

A model that wrote none of them checked each.

| Exemption | Verdict | Stricter case |
| --- | --- | --- |
| `RecoveryTest` and `SplitDurabilityTest` disabled suspension | It hid a real outage. Only two of the split tests need it | Both scripts also run with the default delay, as expected failures. The other split tests use the default |
| `WaitChecker` skipped a client that is cut from its leader | A real fault, since [fixed](unreachable-leader.md) | The exemption is gone |
| The simulation had no wait limit with 24 workflows | Too wide | It applies only below a memory budget of 16 KiB |
| That limit is 3.5 s | It allows for real stalls | `PartitionHealingTest` requires 500 ms of a client in TCP's backoff, as an expected failure. It waits 787 ms |
| `BoundedMemoryTest` accepts an open that its successor overtakes | Real, and it costs a retry. Ordering the opens of a batch would take a round trip for each | An expected failure in `RequestPipelineTest` |
| The isolation grace fell from 1.95 to 1.15 s | Real. A longer grace misses the readers' failover of 3 s | An expected failure in `TailFailureTest` |
| `SmallHeapTest` lowered the limit on prepared attempts | No fault | It uses the default of 512 |
| Three workloads were lightened | No reason was found: short runs with the earlier values had full goodput and no violation. The largest ran at scale 0.1 | The earlier values are restored |
