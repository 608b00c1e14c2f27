# Temporal cases that stay as they are

Earlier audits and an independent model-run test of the Temporal plugins reported these cases. Each was reproduced.

| Case | Why it has no fix | Test |
| --- | --- | --- |
| An activity gets `LIMIT_EXCEEDED` after 512 worker deaths between `prepare` and the result | An [activity reset](../activity-resets.md) can make any of their tokens valid. Aborting one can lose a completed attempt, and more producers would only move the limit | `PreparedFailuresTest` |
| An attempt stays undecided once its history or stamp is gone | A completed attempt and a failed one leave the same evidence. The attempt counter cannot replace the stamp, because resets repeat it and a completion by id keeps it | `BlockedWorkflowTest`, `temporal-failures.test.js` |
| A workflow cannot write while an administrator has closed its stream | Completing would lose its records. Another stream would split its output, change `getStreamName` and undo the close. A delete lets it continue | `BlockedWorkflowTest` |
| A dead worker's prepared attempt blocks the successors of a canceled activity, or its root's end marker | Temporal can accept its completion until the activity closes. Naming a canceled activity as concurrent would let a live one stream on beside its successors. Closing it with `RespondActivityTaskCanceledById` would make the plugin add a history event, and cannot end an abandoned child's activity, which nobody canceled | `BlockedWorkflowTest` |
| A `finally` block of a thread that is blocked when the run ends writes nothing | The SDK runs it while it destroys the threads, in no fixed order, and for a completion after the report. It refuses commands there too | `WorkflowOutputTest` |

**Check.** An independent model-run review examined the first and the third case.

- The closed stream is a limit, and is in the [manual](../../docs/temporal.md#limits). Accepting a write contradicts the end marker, and completing without it loses a completed attempt's records.
  The activity now fails without a retry. A delete no longer lets the workflow continue, because the tombstone of a closed generation refuses every epoch.
- The limit of 512 is not necessary. No attempt may be dropped, but that bounds them only by the disk, where their records already are. With one row per prepared attempt, loaded on demand, and an `open` that
  lists each task once, the retries would continue, and the activity's closing event would decide them all. The issue stays open.

## Replay failures come from the SDK

Some random workflows that race local activities, side effects and cancellations stopped as nondeterministic. The same 800 generated workflows
ran once with the plugin and once without it, on the Java SDK 1.42.0 with a workflow cache of 4:

| Worker | Stopped as nondeterministic | Final history does not replay |
| --- | --- | --- |
| With the plugin | 20 | 56 |
| Without it | 19 | 57 |

Each of the 1,600 histories then replayed with the same result with and without the plugin.
