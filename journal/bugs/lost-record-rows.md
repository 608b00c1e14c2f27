# A lost record stopped a salvaged node

An independent model-run test of the operator's tools salvaged two nodes with `--keep-damaged-shards`. One exited as soon as the
empty third node copied the shard. Any read of the record did the same.

**Cause.** The index kept the rows that the salvage could not restore, and reading one reported corruption.

**Fix.** The salvage replaces such a row with a marker. Snapshots copy it, trims delete it, and a read ends before it or gets
`STREAM_CONFLICT`. `UNAVAILABLE` was tried first, but the gateway resent the read for 5 s and then dropped the reason.

**Cost.** The chunks that only a lost commit row named stay until the stream is deleted.

**Test.** `SalvageTest.lostRecordIsRefusedAndCopiedWithoutStoppingANode`.
