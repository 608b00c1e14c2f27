# The feed of a large cluster was never up to date, and could not resume

An independent model-run test found it on real processes.

**Symptom.** At 768 shards, windows of 11 to 15 pages had no `upToDate`, so consumers polled without a delay. By extrapolation, the cursor of 6,000 shards exceeded the limit on headers, which `Last-Event-ID` must fit.

**Cause.** A page's deadlines ran from its start and its first entries, whatever the number of ranges. A range that was too slow for one page also came last in the next.

**Fix.** The deadlines run from the latest range that has answered for the first time, for up to 4 s. A cursor of over 1,024 ranges gets more than 32 concurrent queries, because one-core machines took 25 ms for each. A range that a page has abandoned starts the next one. Headers may have 128 KiB, which the connection's memory account covers like the longer request line.

**Cost.** A page of a large cluster takes a whole sweep, so its first entries wait for its last shard.

**Tests.** `FeedReaderTest`, `feed.test.js`.
