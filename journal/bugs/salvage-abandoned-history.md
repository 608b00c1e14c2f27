# A salvage preferred a history that the node had abandoned

An independent model-run test let release 0.2.0 salvage a damaged log header, wrote more, upgraded, and salvaged again. All 24 streams
went back to before the first salvage.

**Cause.** The first salvage discarded the segment, so the node continued in a lower term. The [header repair](salvaged-term.md) then
read that segment, and the salvage compared terms across the two histories.

**Fix.** An older source does not replace a newer stored state if its log ends below that state, or has another term at its index.
The report names the ignored source.

**Cost.** None measured.

**Limits.** The conflict is not seen if the older log is longer and has no entry at that index, or has the same term there.

**Test.** `SalvageHistoryTest.storedStateWinsOverAnotherHistoryWithAHigherTerm`.
