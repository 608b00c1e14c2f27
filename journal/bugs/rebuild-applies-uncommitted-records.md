# A lossy rebuild can put other records at acknowledged offsets

An independent model-run review of the changed tests found this. It is open.

**Cause.** A rebuild's source applies its whole log. A deposed leader's log can hold entries that never committed, and an open stream keeps its incarnation. A token from before the
rebuild, within the stream's new end, then yields other records than before instead of 410. The stream does end with `data-lost`.

**Evidence.** `LedgerWorkload.checkOffsets` was relaxed to allow this. With the earlier check, `Simulation.runRebuildSeed` failed for 2 of 2,123 seeds, 910060 and 910919. Both pass the relaxed check.
The effect on tokens follows from the code, and was not run.

**Design.** In a lossy rebuild, give a new incarnation to each stream that an entry beyond the source's proven commit index changes, as a restore does for a stream with a prepared attempt.
Its records stay, and its old positions get 410. The check can then require equal records within one incarnation again.
