# A reader waited for a workflow that never wrote and whose history was deleted

**Symptom.** An execution ended without a write, and its histories were deleted before the resolver's next scan. The readers of its generation got no end marker.

**Cause.** Nothing was stored for the generation, and the resolver cannot tell a deleted run from one of another Temporal cluster or stream prefix.

**Fix.** `getStreamName` registers its reference in the absent generation's row, which stays for the tombstones' grace period. The resolver renews that while a reader
waits and the run exists. If Temporal no longer knows a run that was registered for its namespace, the generation ends with `unknown`.
That costs one small log entry per lookup of an absent generation.

| Rejected | Because |
| --- | --- |
| The worker's close creates the generation if a reader waits | It misses a termination, and a reader that arrives just after the end |
| The lookup creates the generation | It would move the alias, and precede a create that sets the expiry |
| The generation's id includes a hash of the namespace and the workflow id | It needs no state, but lengthens every name, in three plugins, for this one case |

**A wrong guess.** This bug was inferred from a timeout of the adapter conformance suite, with the seed 70603 and the Java worker. But the suite deletes the last history only after
the end marker. That program deletes the first run of a silent chain, which the resolver had just learned to handle, so the failed run probably lacked that fix.
The program was exact in 300 of 300 runs without the fix above.

**Tests.** `TemporalOutcomeTest.readerOfAWorkflowThatNeverWroteEndsAfterItsHistoryIsDeleted`, and the two tests after it.
