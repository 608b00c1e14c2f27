# A salvage dropped a segment that 0.2.0 had repaired

Found by an independent model-run test on real processes. A regression of the [check for unstamped files](unstamped-foreign-segment.md).

**Trigger.** Release 0.2.0 salvages a zeroed sector at the end of the first write of a segment other than the first. After the upgrade, the file is
truncated within its second write. The salvage drops the whole segment as foreign.

**Cause.** The only intact padding is the repair's, with stamp 0. The upgrade's first start skipped that segment, but marked the list of former
stamps as complete.

**Fix.** That start scans every segment with an appended stamp. A repeated stamp does not reveal every repair: one that precedes the first start
after a relocation appends the same block as that start.

**Cost.** The first start of a store of 0.2.0 reads every block header of the segments that 0.2.0 relocated, repaired or took over from 0.1.0.
With 385 MB in 24,000 blocks of a relocated store, that start took 3.8 and 4.0 s instead of 2.5 and 2.6 s, on a shared, loaded machine with 32 cores.

**Test.** `SegmentDamageTest.unstampedPaddingOfARepairInALaterSegmentIsNoForeignStamp`.
