# A salvage can accept a foreign segment that 0.1.0 wrote

Partly fixed. Found by an independent model-run test on real processes.

**Trigger.** A segment is replaced by a shorter one that 0.1.0 wrote in another cluster, with equal keys, sizes and offsets. After a
salvage, the other cluster's records are served.

**Cause.** `SegmentRepair.listOwnStamps` counts `NO_STAMP` as a stamp of every store.

**Fix.** An upgrade from 0.1.0 records `NO_STAMP` as a former stamp. The salvage accepts a file without stamps only if that list has it or is
incomplete. A file that also has an own stamp passes, because a salvage by 0.2.0 wrote padding without one.

**Cost.** One index row.

**Limits.** The file still passes in a store that 0.1.0 wrote to, in a store of 0.2.0 before the upgrade's first start, and if it has no intact
padding block. Each such file could be the store's own truncated segment, byte for byte, because the index has no checksum of a row.
Rejecting or refusing it would lose the rows of that ordinary fault, or block their salvage.

**Test.** `SegmentDamageTest.repairRejectsUnstampedFileWithEqualKeys`. The first limit is an expected failure there.

**Later fix.** A file that has lost its end and has no known stamp now counts as lost, unless the operator passes `--accept-unstamped-segments`.
