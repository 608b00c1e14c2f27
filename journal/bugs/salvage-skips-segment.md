# A salvage misjudges a log segment without its first sector

Open. A model-written test of the salvage lost six intact blocks of eight, because the last block was damaged too.
An independent model-run test then had a salvage apply another cluster's segment.

**Cause.** Only the first sector names the owner. Without it, `Segment.recoverFromEnd` takes the salt from an intact block that ends at `wal.end`.
Blocks are padded, so a foreign log of small writes has one there too.

**Tried.** Taking the salt from the other intact blocks, if the last block's header confirms it. That admitted more foreign segments, and is undone.

**Left to try.** Store the salt in `wal.end`, which is a new format.

**Tests.** Expected failures in `LogDamageTest`: `zeroedFirstSectorAndDamagedLastBlockCostTheSalvageTwoBlocks` and `foreignSegmentWithoutItsFirstSectorIsSkipped`.
