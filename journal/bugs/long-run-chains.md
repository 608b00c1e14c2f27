# A write read every run since the previous write

An independent model-run test of the Temporal plugins found this regression against 0.2.0. After 3,000 runs without output, a TypeScript activity's write
made 3,000 sequential requests to Temporal and took 9.3 s. The activity timed out, and its workflow failed. The Java plugin had the same code.

**Cause.** A run that continues an open stream checks whether the execution ended and was then reset. The check followed every successor of the
run that the stream names.

**Fix.** The check reads 16 runs in each direction, and more only if it finds a reset run. The same write now takes 217 ms, with 18 reverse history reads
in the whole test. Two lookups can now disagree about an end, so the one that finds it stores the ended run before it closes the stream, as a resolver does.
The other one fences earlier runs, so either the close is refused or the writer sees the end.

## Every loop over runs

| Loop | Runs read for a workflow that was never reset |
| --- | --- |
| `continueStream`, for writes and lookups | At most 32. Formerly all |
| `followsResetAfterLastRun`, `findEndBeforeRun` | At most 64 each, unchanged |
| `wasClosedAfterReset`, `findResetRun` | None |
| `followRuns` (Java), for a close after a reuse of the workflow id | 16, then a binary search in one page of Temporal's list. Formerly all. It still follows the runs that the list lacks, and all of them if the request fails or 1,000 later runs fill the page. A child's write no longer uses it |
| `findEndWithoutOutput`, for a lookup of an ended execution after a delete | All, up to the first output |

## What remains

- The last loop has no limit, because only all histories together show that an execution had no output. A limit would either refuse such an execution or recreate a deleted stream.
- The fix has a cost. An end is missed if it is 16 or more runs after the last write, a reset precedes the stream's close, and the next write or lookup is 16 or more runs after
  the reset. Both parts then share the stream, without an end marker between them. No record is lost. The runs after a reset run do not show that it exists.
- After a reset to the run that last wrote, or to an earlier one, the next write still reads the runs that the reset discarded.

## Tests

`LongRunChainTest` counts the requests to a real server, and has expected failures for the first two items. `temporal-long-chain.test.js` uses a mock with 3,000 runs.
Three request counts in each failed before the fix. The count for a deleted stream is an expected failure since the removal of [tombstone owners](tombstone-owner.md). The TypeScript case for two lookups fails if the close does not store the ended run.

**Fixed since** by [computed streams](../thin-java-plugin.md). A lookup now reads one event, and a write none. `TemporalCallCountTest` and `StreamOwnershipTest` replace the tests above.
