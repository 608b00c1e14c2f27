# A salvage erased an intact segment after a relocation

An independent model-run test of recovery flipped one bit in the padding that a relocation appends. The salvage took the store's only
segment for foreign, and reported lost records in all 100 streams. Release 0.2.0 kept them.

**Cause.** The [check for foreign files](foreign-segment-salvage.md) learned former stamps only from segments with an intact end. It also
read the last bytes of an earlier salvage's padding as a stamp, although they were the remains of a record.

**Fix.** The index keeps each former stamp, and a salvage's padding ends with the owner's. A store that 0.2.0 has opened may have former
stamps that the index lacks. There, an unknown stamp is accepted if the file has exactly the indexed length, and all its rows match.

**Cost.** In such a store, a foreign file passes if it has the same length, the same keys at the same offsets, and a damaged end.
A truncated segment from before a relocation by 0.2.0 still needs an intact segment that shows its stamp.

**Test.** `SegmentDamageTest`.
