# Lookups after resets and deletes

An independent model-run test of the changes in [stream-ownership](stream-ownership.md) found these faults. The first two were regressions.
The resolver has the third, and both plugins the others.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A workflow that was reset and ended under release 0.2.0 got a new, empty stream | That release left the reference of the last run that wrote, which looked like a reset after the close | If a reset terminated the referenced run, the stream continued |
| `getStreamName` threw for a workflow that never had a stream | A tombstone has no owner, so the delete of an earlier execution's stream counted | If the stamps prove that nothing was written, only a delete of the claimed name after the end counts |
| A reader made a deleted stream return as an empty one | The resolver claimed with the time of the end | It follows the rules of `getStreamName` |
| A run whose stream was deleted got that of a later reset | A search only compared executions | Throw if the run ended before the referenced one, and a name was deleted since, unless the first record shows that both share the stream |

## Cost

`getStreamName` searches once more. Closing events are cached. For an earlier run, it reads up to 64 of them, and after a refused claim it
reads the histories of the execution and its descendants up to the first stamp.

## What remains

- An execution without output whose empty stream was deleted, and one that never had a stream while another's was deleted, leave the same
  histories and tombstones. One of the two answers must be wrong unless tombstones store an owner. An empty stream with the right end marker
  loses nothing, so that one returns. [output-in-other-histories](output-in-other-histories.md) says when an execution counts as
  having output.
- A run that ended without a stream gets that of a later reset. A stream stores only its last run, so this looks like a stream that both
  runs share, which release 0.2.0 produced if a reset preceded the close. Refusing it would hide those records. Conversely, a run that
  does share a stream is refused after a delete of the previous name, if the first record is a child's, trimmed or unreadable for the token.
- A child, or a run that a reset terminated, still gets a later reset's stream after its own is deleted. The check skips children, and does
  not follow a terminated run to the end of its reset run. No fix was tried.

`StreamOwnershipTest` has a case for each symptom, and `temporal-ownership.test.js` for each of the plugin's. The first has expected failures for
a deleted first or second name without records, for a run without a stream, and for the child and the terminated run. No test shows the refusal
of a shared stream, or that of an execution that never wrote. An owner in the tombstone could remove both, and was not tried.

## Exemptions in `RandomOwnershipTest`

| Condition | What it accepts | Known issue |
| --- | --- | --- |
| `isFinallyDeleted` without `hasOutput` | A stream instead of `FENCED` | A deleted stream without records cannot be told from one that never existed |
| `FENCED` for a run of an ended execution, after a delete in any execution | A refusal of an execution that never had a stream | The same |
| `isLaterStream` | The answer is not recorded, so a change of it goes unseen | A run that ended without a stream gets the stream of a later reset |
| `runsEndedByReset` | A later stream instead of `FENCED` | A child or a run that a reset terminated gets a later reset's stream after a delete |
| `hasDeletedStream` | An earlier run's new answer is not recorded, and may be a later stream if its own was deleted before it ended | A run that ended without a stream gets the stream of a later reset |

The second, third and last are wider than their issues. The test resets only the current run, looks up no child, has no waiting reader and purges no tombstone.
