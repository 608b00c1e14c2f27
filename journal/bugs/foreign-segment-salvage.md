# A salvage adopted a foreign record file

An independent model-run test of the operator's tools replaced a segment with a shorter one of another cluster. After the salvage, the
node served that cluster's record.

**Cause.** The repair checked the stamp only if the last block was intact at the indexed length. A read then trusted the offset alone.

**Fix.** If the end is damaged, the last intact stamp must be one that this store has used, and every remaining row must have its indexed
key. Every read compares the key too, which also detects a misdirected write.

**Cost.** The first version [erased relocated segments](relocated-segment-salvage.md).

**Test.** `SegmentDamageTest`.
