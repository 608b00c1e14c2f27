# Output in the histories of children and reset runs

An independent model-run test found two regressions of [reset-and-delete-lookups](reset-and-delete-lookups.md), in both plugins.

| Symptom | Cause |
| --- | --- |
| A reader never got the end of a long workflow without output that had a child or a reset | The purge of an unrelated tombstone refused the claim with the start time, and the fallback counted any child or reset as output |
| A lookup of a first run without output made the deleted stream of its reset return as an empty one | The fallback did not see a reset after the end |

The fallback now reads the histories of children and reset runs too, and claims with the last end if none has a stamp. A resolver also skips
expired histories, since its reader would otherwise wait for ever. That costs three or more requests to Temporal for each run, only after a refused
claim. The result is not cached.

`StreamOwnershipTest` and `temporal-ownership.test.js` have a case for each symptom. They cause the refusal by a delete instead of a purge.

## What remains

No test shows these cases.

- With `separateChildStreams`, a child's stamp counts as its parent's output, so the first symptom remains for a parent whose children write.
- If a history has expired, `getStreamName` throws until a resolver has claimed the stream for a reader.
- A stream that is deleted before the last end can return as an empty one if the fallback misses all its stamps. They may be in expired
  histories, or in a reset run that a second reset from the same run has replaced, because Temporal stores only the latest `reset_run_id`.
