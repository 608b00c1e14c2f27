# A salvage of a store of 0.2.0 accepted another cluster's segment

An independent model-run test replaced a segment with a shorter one of another cluster, with the same stream name and record size. After a
salvage, the stream returned the other cluster's record.

**Cause.** The index of 0.2.0 lacks [former stamps](relocated-segment-salvage.md), so the salvage accepted any stamp, even in a store that never had another.

**Fix.** It accepts an unknown stamp only if the cluster was relocated. The cluster id shows that in every release: a founding draws a UUID of
version 4, and a relocation derives one of version 3.

**Cost.** None measured.

**Limits.** A store that 0.2.0 did relocate still accepts such a file until the upgrade's first start. The former id cannot be computed from
the new one, and refusing unknown stamps there drops the store's own truncated segments. No rule separates the two cases: the files differ only in a stamp
that the index does not hold, and in row values of which it has no checksum.

**Test.** `SegmentDamageTest`. The limit is an expected failure there.

**Later fix.** A file that has lost its end and has no known stamp now counts as lost, unless the operator passes `--accept-unstamped-segments`.
