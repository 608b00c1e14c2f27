# A salvage's padding hid a former stamp

An independent model-run test damaged the first write of a store that 0.2.0 had relocated, and salvaged it before the upgrade's first start. After
a later truncation to before the relocation, a second salvage dropped 20 intact streams.

**Cause.** The [scan for former stamps](relocated-segment-salvage.md) stopped at the first stamp of the owner, which the first salvage's padding had.

**Fix.** The scan continues to the segment's end.

**Cost.** It reads every block header of the scanned segments, once. Not measured.

**Test.** `SegmentDamageTest.paddingOfARepairBeforeTheUpgradeHidesNoFormerStamp`.
