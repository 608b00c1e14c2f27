# A run whose stream was deleted while it ran got a later reset's records

An independent model-run test of the Temporal plugins found this in both. Release 0.2.0 has it too. The fix is partial.

**Symptom.** A run's stream was deleted, the run failed, and a reset run wrote. `getStreamName` of the failed run returned the reset's stream instead of `FENCED`.

**Cause.** The lookup checked only for a delete after the run's end. The check from its start was removed together with the
[empty streams](ends-between-resets.md#a-failed-attempt-an-empty-stream).

**Fix.** That check is restored. It applies only if the stream can have no record of the run: it is open and empty, or a later run wrote offset 0.

**Cost.** One more `describe` in that case. A tombstone has no owner, so a run that never had a stream gets `FENCED` instead of the reset's stream
if another execution's stream was deleted after its start.

**Second fix.** A reset's stream that ended empty, or whose first record is a child's, trimmed or unreadable, does not show when it started. The lookup then
reads the time of the last stamp in the run, its successors up to their end, and their descendants. A delete of the name after that time proves that the
stream has none of their records. That costs up to 64 whole histories in this case.

**What remains.** A run still gets such a stream if those histories have no stamp, number over 64, or include an expired one. This is the known issue "A run
that ended without a stream gets the stream of a later reset". The right answer for a run without output would be an empty stream of its own, which
[was tried and removed](ends-between-resets.md#a-failed-attempt-an-empty-stream).

**Tests.** `runWhoseStreamWasDeletedBeforeItsEndDoesNotGetTheStreamOfAReset` and `runKeepsASharedStreamThatItsChildWroteToAfterADelete` in
`StreamOwnershipTest`. `temporal-ownership.test.js` has the first.
