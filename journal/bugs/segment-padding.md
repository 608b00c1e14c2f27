# Compaction ignored padding

An independent model-run test of the core noted, by reading, that each write batch is padded to 4 KiB, and that compaction counted only deleted
rows. The segments of a nearly idle node could thus take far more than twice their live rows.

**Fix.** A segment is also compacted once its file exceeds twice its live rows by 768 KiB, the size of one step. The rows are counted
uncompressed, so a well compressed segment qualifies later.

**Cost.** At most one more copied byte per freed byte.

**Test.** `SegmentedStoreTest.paddingOfSmallWritesIsReclaimed`.
