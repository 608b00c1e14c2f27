# A close dropped another producer's outcomes from before the upgrade

**Found by** an independent model-run test of upgrades.

**Symptom.** A producer other than the owner committed on 0.1.0 or 0.2.0. After the upgrade and a close, its repeated `commit` got
`ALREADY_RESOLVED` instead of its offsets.

**Cause.** The end of a stream deletes its producer rows, and relies on the [list of recent outcomes](closed-stream-outcomes.md), which those releases did not write.

**Fix.** A close cannot read all producer rows, because their number is unbounded. Instead, a stream of attempts that had any at the upgrade keeps
them until it is deleted. Reading the old row and replaying the old entries set the same flag. A replayed end drops the rows, as its release did.

**Cost.** Those rows stay on disk until the delete. The row of a stream with other producers has one more byte, in format 6.

**Test.** `LegacyEntryTest` and `ClosedStreamOutcomesTest`.

The same test saw the index's `d` keys differ between replicas. They are the positions of deleted rows in a node's own segment files, and are not replicated state.
