# A close forgot recent outcomes

**Found by** an independent model-run test of the stream lifecycle.

**Symptom.** After a close, the repeated `commit` of a stream's only attempt got `ALREADY_RESOLVED` instead of its offsets.

**Cause.** Outcomes were stored per producer. A close copied those of one producer to the stream's row, and dropped the producer rows.

**Fix.** Once a second producer has an outcome, the stream's row holds the last 8 of all producers, also while it is open. A stream with
one producer stores nothing twice.

**Cost.** Row format 6, with one more byte in an open stream's row, and up to 8 outcomes if it has several producers. Rows of earlier
versions are read unchanged. They hold no list across producers, so such a stream [keeps its producer rows](close-drops-legacy-outcomes.md).

**Test.** `ClosedStreamOutcomesTest`.
