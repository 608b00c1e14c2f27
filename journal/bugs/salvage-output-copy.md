# A repeated salvage omitted entries that the first retained

Found by an independent model-run test of the [salvage across leader changes](salvage-term-change.md), on real processes.

**Symptom.** A salvage continued across a damaged block between two terms. One bit of its output then flipped, and a second salvage kept 3 of 8 records.

**Cause.** Only the installed log showed what a salvage had retained. Without it, `SupersededLogs` assumes the least that any salvage retains,
without peers and by the rules of 0.2.0.

**Fix.** A salvage keeps a copy of its output log in `output-log/` of the newest quarantine entry. A later salvage, also that of a peer, reads it as one
more replaced log. It has no gap, so it needs neither a proof nor a peer, and the existing rules still drop it if a later log contradicts it.
Applying the new proofs to the old log was rejected: they would restore entries that 0.2.0 or a salvage without peers had discarded.

**Cost.** One more copy of the entries above the stored states, until the operator deletes `quarantine/`.

**Limits.** The earlier assumption applies if the copy is damaged too, or if 0.2.0 ran the first salvage.

**Test.** `SalvageHistoryTest.secondSalvageRetainsTheTermChangeThatTheFirstContinued`. On real processes, the second salvage kept all 8 records.
