# An acknowledged abort just after a delete stored no fence

**Found by** an independent model-run test of the recent fixes.

**Symptom.** An attempt started 1 s after a delete, on a clock that was 1.5 s ahead. Its `abort` was acknowledged at once. Its delayed `open`
arrived 1.2 s later, and the attempt prepared.

**Cause.** The [check of the arrival time](open-within-skew-margin.md) acknowledged the abort as if the threshold fenced the attempt. Its start
time was above the threshold, and that check ends 2 s after the delete.

**Fix.** Such an abort gets `OVERLOADED`. Its resend after the margin stores the fence. Storing it at once would put the epoch of a possible
zombie into the next incarnation.

**Cost.** The abort takes up to `--clock-skew-ms` longer.

**Second fix.** The `FENCED` of such an `open` was not stored either, so a second copy that arrived after the margin was accepted. The leader now logs
that `open`, and the threshold keeps its exact start time. Later incarnations and the purge horizon inherit it.

| Alternative | Flaw |
| --- | --- |
| A retryable refusal | It admits every zombie that resends |
| Raise the threshold to that start time | One zombie blocks the name for up to 2 s more. This is only the fallback beyond eight start times |
| Fence the epoch | A zombie's epoch can be above those of the next incarnation |

**Cost.** One log entry for each such attempt, and one byte in each threshold. Another attempt with the same `startedAtMs` is fenced too, and is retried.

**Tests.** `DeletedNameClockTest`.
