# A feed page that spanned a data loss reported existing records as removed

An independent model-run test found it in an earlier fix.

**Symptom.** A commit had the omission `removed` although its stream had the records.

**Cause.** A loss between the page's entries and its record reads replaces incarnations, and so does a delete with a create.

**Fix.** After `STREAM_REPLACED`, the reader asks the stream's shard whether the page's position is still valid. If not, the page ends before that commit, or gets the 410.

**Cost.** One more query per commit of a stream that was created again.

**Open.** A new cursor still starts at a restore. Each shard's backup ends at its own time, so the [earlier entries](../commit-feed.md) can have gaps that no cursor could report.

**Test.** `FeedRestoreTest.pageReportsRecordsAsRemovedOnlyWithoutADataLoss`.
