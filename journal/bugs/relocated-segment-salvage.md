# A salvage erased an intact segment after a relocation

An independent model-run test of recovery flipped one bit in the padding that a relocation appends. The salvage took the store's only
segment for foreign, and reported lost records in all 100 streams. Release 0.2.0 kept them.

**Cause.** The [check for foreign files](foreign-segment-salvage.md) learned former stamps only from segments with an intact end. It also
read the last bytes of an earlier salvage's padding as a stamp, although they were the remains of a record.

**Fix.** The index keeps each former stamp, and a salvage's padding ends with the owner's.

A store of 0.2.0 may have former stamps that its index lacks. Two rules for it were too narrow: accepting an unknown stamp only at the
indexed file length, and recording only the stamps at a segment's end. The salvage still dropped a truncated segment that was written to
after its relocation, or truncated before the upgrade. Both cases were reproduced on real processes.

The first start of such a store now finds all its stamps, and marks the list as complete. Segments are written in order, so it follows
the block headers only of the first segment, of those in which the stamp changes, and of those with an
[appended stamp](salvage-repaired-segment.md). Until then, a salvage of a
[relocated cluster](foreign-segment-before-upgrade.md) accepts any stamp in a file with a damaged end, if each remaining row has its indexed key, size and offset.

**Cost.** That one scan, not measured.

**Limits.** Before that start of a relocated cluster, a foreign file with a damaged or missing end passes if all its rows match in that way, as it did in 0.2.0.
The index of 0.2.0 has no former stamp and no checksum of a row, so it cannot tell that file from the store's own.

**Test.** `SegmentDamageTest`. The limit is an expected failure there.

**Later fix.** A file that has lost its end and has no known stamp now counts as lost, unless the operator passes `--accept-unstamped-segments`.
