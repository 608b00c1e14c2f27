# A split kept a shard's writes unproven forever

An independent model-run test added nodes directly after a lossy rebuild, and later restored a backup. Streams that had completed in between ended with `data-lost`, under new incarnations.

**Cause.** A split ended the parent's range below the position of the sweep that closes open streams. The sweep stopped without logging its end, which clears the time of the unproven entries.

**Fix.** A leader logs the end whenever the position is beyond its range. That also corrects shards that 0.4.0 left so.

**Test.** `DataLossTest.sweepEndsIfASplitHasNarrowedTheRangeBelowItsPosition`.
