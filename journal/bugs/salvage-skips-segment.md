# A salvage skipped a log segment whose first sector and last block were damaged

A model-written test of the salvage showed it: six intact blocks of eight were lost.

**Cause.** Without the first sector, only an intact last block could supply the segment's salt.

**Fix.** `Segment.recoverFromIntactBlocks` takes it from the other blocks, if they all agree, and the last block's header or its copy confirms it.

**Limit.** Without either, nothing distinguishes the file from another log's, so it is still skipped.

**Test.** `LogDamageTest.zeroedFirstSectorAndDamagedLastBlockCostTheSalvageTwoBlocks`.
