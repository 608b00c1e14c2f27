# Compaction of compressible records exhausted the heap

**Found by** an independent model-run test of full disks.

**Symptom.** Two streams held 1,300 records of 1 MB of one repeated line. After a delete of one, all three nodes, with heaps of 1 GiB, exited with
`OutOfMemoryError`, and again at each restart. Release 0.2.0 does the same.

**Cause.** A compaction step read 768 KiB of a segment, and kept all its decoded rows in one map. Such records shrink by a factor of over 1,000.

**Fix.** A step also ends after the block with which it has decoded 6 MiB. A block is at most 12 KiB plus one row.

**Elsewhere.** Reads and salvage decode one block at a time, and snapshot pages count decoded bytes. The log is not compressed, so replay is unaffected.

**Cost.** Rows that shrink by a factor of over 8 take more steps, each with one fsync.

**Test.** `SegmentedStoreTest.compactionStepDecodesALimitedNumberOfBytes`.
