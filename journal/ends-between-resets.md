# An end between two resets

Independent model-run tests of the Temporal plugins found the first three faults, and `RandomOwnershipTest` the last. Both plugins had the same logic.

| Symptom | Cause | Fix |
| --- | --- | --- |
| After a delete, a child or a run that a reset terminated got a later reset's stream | The check skipped children, and stopped at the termination | Check the root, and follow `reset_run_id`. A running child writes to a stream of its own |
| A second reset's output could split over two streams | A resolver stored the first reset's run between the new run's search and its `open`, and then closed the stream | The new run closes the stream itself if it finds that end. Otherwise it fences earlier runs and reads the reference again |
| A run that ended without a stream got a later reset's | A stream stores only its last run | If the stream provably started later, the run gets an empty one with its own end marker |
| A run whose stream was deleted got a later reset's empty stream | The check skipped a tentative claim, although a resolver can close one before its confirmation | Check a closed one too |

Temporal keeps only the latest `reset_run_id` of a run, so two resets from one run leave no link to the first. That is why the second fix needs the fence.

## Cost

These are counts of requests; the latency was not measured. `getStreamName` of an ended run reads its end and sends one more `describe`. A reset run that continues
a stream sends one more `open`, `abort` and `describe`. A child's attempt searches once more if the stream names another run than its root.

## What remains

- A run without a stream still gets a later one that ended empty, or whose first record is a child's, trimmed or unreadable for the token. Both runs may
  share such a stream, and an empty one would then hide their records or change an earlier answer. Only a stream that stored its first run could tell.
- The same holds for a terminated run whose reset run has lost its link, even after a delete.
- A run that does share such a stream is refused after a delete of the previous name. So are its ended children.

## Tests

`StreamOwnershipTest` has a case for each symptom, and `temporal-ownership.test.js` for the first three. `RandomOwnershipTest` accepts only these deviations:

| Condition | What it accepts |
| --- | --- |
| `isFinallyDeleted` without `hasOutput` | A stream instead of `FENCED` |
| `isFencedOnFirstName` | A refusal of an execution that lost no stream. Formerly, any delete in any execution excused that |
| `hasUnknownFirstRun` | A later stream for a run that has none, and never had one that ended. The answer must not change. Formerly, any later stream was accepted, and no answer was recorded after a delete |

The test resets only the current run, looks up no child, has no waiting reader and purges no tombstone.
