# The upgrade from 0.1.0 took intact segments for foreign ones

An independent model-run test of the operator's tools upgraded a store whose segment ended with 1 to 3 bytes of padding. The node
quarantined all its data, and the salvage then erased the segment. By arithmetic, 3 in 4,096 segments end that way.

**Cause.** A segment's stamp is its last 8 bytes, which were assumed to be zero in 0.1.0. With so short a padding they include the block's
size field.

**Fix.** `BlockCodec.getStamp` knows those three endings, for both the start and the salvage.

**Test.** `SegmentDamageTest.opensUnstampedSegmentWithShortPadding`.
