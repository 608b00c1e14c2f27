# One bad sector made a salvage discard a log segment

An independent model-run test of the salvage zeroed the first 512 bytes of a segment on a node with one replica. All 24 streams lost
every commit since the last store flush, although those entries were intact.

**Cause.** The [header repair](salvaged-term.md) took the salt from the first block, whose header shares a sector with the segment's.

**Fix.** If both are lost, the salt comes from an intact block that ends where the next segment begins, or at the position in
`wal.end`. The log has written up to there, so that block is not from an earlier use of a recycled file.

**Cost.** One more pass over such a segment.

**Limits.** The segment is still skipped if that block is damaged too, or if it is the last segment and `wal.end` has no position in it.
Its owner's stamp is gone, so another node's segment with the same name, damage and block boundary would be read.

**Test.** `LogDamageTest.zeroedFirstSectorCostsTheSalvageOneBlock`.
