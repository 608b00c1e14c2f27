# A waiting reader lost its first records to an immediate trim or delete

An independent model-run review of [the position of a waiting reader](awaited-stream-position.md) created a stream with one record, and trimmed
or deleted it with the next request. A connected reader got a failure instead of the record in 59 of 320 streams.

**Cause.** At the creation's snapshot, the cursor asked the shard whether it had missed an incarnation. It dropped the live events
meanwhile, and then had to read them from the store.

**Fix.** A snapshot carries the incarnation that its stream replaced. If that shows the awaited incarnation, the cursor attaches at once.
Otherwise it sends the query, as before.

**Cost.** Version 2 of the client protocol has one more change tag, which a node never sends to a client of version 1.

**Tests.** `AbsentStreamTest.getsTheFirstRecordDespiteAnImmediateRemoval`, `LeaderTest.snapshotHasTheIncarnationThatItsStreamReplaced`, and
`SessionGuardTest.onlyVersionTwoGetsTheReplacedIncarnation`.
