# A rebuild called a log complete that had lost `wal.end`

An independent model-run test zeroed a node's last log blocks and its `wal.end`, and lost a second node. The rebuild printed "Nothing is lost", and
all 24 streams reused the offset of an acknowledged commit.

**Cause.** The start treated an invalid `wal.end` as corruption. `ScannedLog` had its own copy of the rule, which read it as position 0.

**Fix.** Both use `LogEndFile.isLost`, and the scan counts a gap after its last block.

**Cost.** A log whose only damage is in `wal.end` no longer makes a rebuild lossless.

**Test.** `LogDamageTest.logWithoutAValidEndFileHasNoIntactEnd`, and the fate `LOST_LOG_END` of the rebuild simulation.
