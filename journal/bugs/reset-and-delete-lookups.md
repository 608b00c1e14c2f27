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
  histories and tombstones. One of the two answers must be wrong unless tombstones store an owner, which [was tried and removed](tombstone-owner.md). An empty stream with the right end marker
  loses nothing, so that one returns. [output-in-other-histories](output-in-other-histories.md) says when an execution counts as
  having output.
- [ends-between-resets](ends-between-resets.md) has the later corrections for resets, and the exemptions in `RandomOwnershipTest`.

`StreamOwnershipTest` has a case for each symptom, and `temporal-ownership.test.js` for each of the plugin's.
