# A salvage erased an intact segment after a relocation

An independent model-run test of recovery flipped one bit in the padding that a relocation appends. The salvage took the store's only
segment for foreign, and reported lost records in all 100 streams. Release 0.2.0 kept them.

**Cause.** The [check for foreign files](foreign-segment-salvage.md) learned former stamps only from segments with an intact end. It also
read the last bytes of an earlier salvage's padding as a stamp, although they were the remains of a record.

**Fix.** The index keeps each former stamp, and a salvage's padding ends with the owner's. A store that 0.2.0 has opened may have former
stamps that the index lacks. There, an unknown stamp is accepted if the file has exactly the indexed length, and all its rows match.

A second model-run test removed the last byte of such a store's only segment, and the salvage again lost all 100 streams. So each start
of such a store now records the stamps that precede a relocation's padding at the end of a segment.

**Cost.** In such a store, each start reads at least one more disk block per segment. A foreign file passes if it has the same length,
the same keys at the same offsets, and a damaged end.

**What remains.** The salvage drops intact records that the salvage of 0.2.0 kept, if a segment loses everything since a relocation by
0.2.0, and its former stamp is neither recorded nor shown by an intact segment. The stamp is not recorded if the segment was written to
after that relocation, or was truncated before the first start after the upgrade. The affected streams are reported, and the file stays
in quarantine. Scanning whole segments once would close the first case, and was not tried.

**Test.** `SegmentDamageTest`.
