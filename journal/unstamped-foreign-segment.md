# A salvage can accept a foreign segment that 0.1.0 wrote

Open. Found by an independent model-run test on real processes. No fix was attempted, for lack of time.

**Trigger.** A segment is replaced by a shorter one that 0.1.0 wrote in another cluster, with equal keys, sizes and offsets. After a
salvage, the other cluster's records are served.

**Cause.** `SegmentRepair.listOwnStamps` counts `NO_STAMP` as a stamp of every store.

**Fix left to try.** Accept `NO_STAMP` only if the list of former owners has it or is incomplete, and record it there at an upgrade from
0.1.0. A file without an intact padding block also yields `NO_STAMP`, and must keep its rows. Stamps cannot protect a store that 0.1.0 wrote
itself.

**Test.** `SegmentDamageTest`, expected to fail.
