# An acknowledged abort just after a delete stored no fence

**Found by** an independent model-run test of the recent fixes.

**Symptom.** An attempt started 1 s after a delete, on a clock that was 1.5 s ahead. Its `abort` was acknowledged at once. Its delayed `open`
arrived 1.2 s later, and the attempt prepared.

**Cause.** The [check of the arrival time](open-within-skew-margin.md) acknowledged the abort as if the threshold fenced the attempt. Its start
time was above the threshold, and that check ends 2 s after the delete.

**Fix.** Such an abort gets `OVERLOADED`. Its resend after the margin stores the fence. Storing it at once would put the epoch of a possible
zombie into the next incarnation.

**Cost.** The abort takes up to `--clock-skew-ms` longer.

**What remains.** The `FENCED` of such an `open` is not stored either, so a second copy that arrives after the margin is accepted. A retryable
refusal would admit every zombie that resends. Raising the threshold to its start time needs a new logged operation, and has not been tried.

**Tests.** `DeletedNameClockTest`, with the remaining case as an expected failure.
