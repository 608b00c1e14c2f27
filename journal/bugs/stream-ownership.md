# Which execution owns a stream

An independent model-run test of the Java Temporal plugin found the first five faults below, and earlier audits the last two. The first
four and the sixth also showed in the TypeScript plugin. The resolver, which has the other two, serves both languages.

| Symptom | Cause | Fix |
| --- | --- | --- |
| After a delete or an expiry, a child's records appeared in the next execution's stream | A cached name let the child recreate the stream without a claim | Search before each `open` |
| A terminated execution's activity ended the stream of the next execution | A cached name let it replace that stream's reference | The same |
| After a reset, `getStreamName` returned a new, empty stream | The reference named the last run that wrote, not the run whose end closed the stream | Every later run that uses or ends a stream stores its reference first |
| A deleted stream returned as an empty one once its workflow id was reused | Only the tombstone of the claimed name was checked | Also check the first name's threshold, against the start of the execution |
| A stream that was created in advance never ended | The resolver ignored a stream without a reference | Treat an unused one like an absent one |
| Eight deleted names in a row split a reset run's output | A search stopped after eight | From the ninth name on, an index stream says how far to read |
| An end marker waited for the sweep after the id's first stream was deleted | Temporal's list lacks the first run id | Read that id with spare requests |

## Why a search is enough

A search runs after the start time of the attempt that it serves. A later delete therefore leaves a threshold that refuses the attempt's
`open`, so the attempt reaches only the incarnation whose owner the search has checked. The alternative was to cache the incarnation and
require it in `open`. That changes the wire and log formats, and does not detect a reset after a close.

No request reads a threshold, so the plugin sends an `open` that the stream must refuse, and tells `FENCED` from the other refusals. For
that, `open` now checks the threshold before the closed flag. Both checks only refuse, so stored log entries apply as before.

## Cost

These are counts of requests; the latency was not measured.

- Each attempt that writes sends two parallel `describe` requests before its `open`, which adds a round trip to its first record.
- A later run sends one more `open` and `abort`. A reused workflow id sends one refused `open`.
- The resolver reads one history page for each ended workflow without a stream, within the rate of its background scans. A lookup that
  waits for 5 minutes, or behind 20,000 others, is left to the sweep.

[reset-and-delete-lookups](reset-and-delete-lookups.md) has the corrections to these rules, and what remains.

## Tests

`StreamOwnershipTest` and `temporal-ownership.test.js` have a case for each symptom. `RandomOwnershipTest` mixes deletes, expiry, resets,
children, zombies, streams created in advance and reused ids. Without the fixes, its seed 1 fails at the fourth operation.
