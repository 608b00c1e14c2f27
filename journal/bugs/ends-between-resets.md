# An end between two resets

Independent model-run tests of the Temporal plugins found the first three faults, and `RandomOwnershipTest` the last. Both plugins had the same logic.

| Symptom | Cause | Fix |
| --- | --- | --- |
| After a delete, a child or a run that a reset terminated got a later reset's stream | The check skipped children, and stopped at the termination | Check the root, and follow `reset_run_id`. A running child writes to a stream of its own |
| A second reset's output could split over two streams | A resolver stored the first reset's run between the new run's search and its `open`, and then closed the stream | The new run closes the stream itself if it finds that end. Otherwise it fences earlier runs and reads the reference again |
| A run that ended without a stream got a later reset's | A stream stores only its last run | None. See the failed attempt below |
| A run whose stream was deleted got a later reset's empty stream | The check skipped a tentative claim, although a resolver can close one before its confirmation | Check a closed one too |

Temporal keeps only the latest `reset_run_id` of a run, so two resets from one run leave no link to the first. That is why the second fix needs the fence.

## A failed attempt: an empty stream

If the later stream provably started after a run's end, `getStreamName` created `<base name>~<run id>~empty` with that run's end marker. That only narrowed
the bug, because a stream that ended empty or starts with a child's record proves nothing. Another independent model-run test found two regressions against
0.2.0, so the empty stream was removed.

| Regression | Cause | Fix |
| --- | --- | --- |
| A run with records got another run's empty stream | The lookup followed `reset_run_id`, which a second reset from the same run replaces | The removal |
| A running child got the empty stream, or its overlapping activities committed to two streams | Its root had ended without a stream and was reset. The child chose the root's stream while that was absent, and its own once the first claim had created it | Both states now use one condition: the root's end precedes the stream's run, or the current run if there is no stream. The stream's records no longer matter |

## Cost

These are counts of requests; the latency was not measured. A reset run that continues a stream sends one more `open`, `abort` and `describe`. A child's attempt
reads up to 64 closing events, which are cached, if the stream's run or the current run is later than its root.

## What remains

- A run that ended without a stream gets that of a later reset. This looks like a stream that both runs share, which release 0.2.0 produced if a reset
  preceded the close. Refusing it would hide those records. Only a stream that stored its first run could tell.
- The same holds for a terminated run whose reset run has lost its link, even after a delete.
- A run that does share a stream is refused after a delete of the previous name, if the first record is a child's, trimmed or unreadable for the token.
  So are its ended children.

## Tests

`StreamOwnershipTest` has a case for each symptom, the third as an expected failure, and `temporal-ownership.test.js` for the first two. Both have a case for
each regression. `RandomOwnershipTest` accepts only these deviations:

| Condition | What it accepts |
| --- | --- |
| `isFinallyDeleted` without `hasOutput` | A stream instead of `FENCED` |
| `isFencedOnFirstName` | A refusal of an execution that lost no stream. Formerly, any delete in any execution excused that |
| `laterStreamsByRun` | A later stream for a run that has none, and never had one that ended. The answer must not change. Formerly, any later stream was accepted, and no answer was recorded after a delete |

The test resets only the current run, looks up no child, has no waiting reader and purges no tombstone.

Its seed 77095 fails, and no fix was attempted. An execution without output is reset, ends, and its stream is deleted. `getStreamName` of its first run returns
a new stream, and later throws `FENCED` although that stream exists. By the code, `checkStreamNotReplacedByReset` refuses only once a stream exists.
`lookupKeepsTheStreamThatReplacedADeletedEmptyOne` expects that failure.

**Fixed since** by [computed streams](../thin-java-plugin.md). Each reset run now starts a generation that is named by its run id, so no lookup looks for ends.
