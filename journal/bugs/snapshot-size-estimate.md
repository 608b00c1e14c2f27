# Snapshots of incompressible shards reserved too little space

**Found by** an independent model-run test of the [reservation of whole backlogs](shared-catch-up-quota.md).

**Symptom.** A node with 200 MiB free needed snapshots of 400 MB of random records and 600 MB of repetitive text. None finished, and no stream was served.

**Cause.** The estimate applied the compression ratio of the whole store to each shard. The receiver also subtracted uncompressed pages from it.

**Fix.** Each size sample also has the stored size that follows from its block. Each page states the estimate for the rest of the snapshot.
In one run on three real processes, 9 of 24 streams were served, with 63 MiB left.

**Cost.** Four bytes per MiB in the index, which earlier releases ignore. The size of a shard, which also decides splits, no longer includes padding.

**Limits.** Rows that an earlier release wrote keep the ratio of the store until compaction moves them.

**Test.** `SegmentedStoreTest.estimatesEachRangeWithItsOwnCompressionRatio`.
