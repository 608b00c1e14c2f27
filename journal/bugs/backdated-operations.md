# Operations got a time before their arrival

An independent model-run test of the core stalled fsync for 5 s on a majority. A stream with a TTL of 6 s expired about 2 s after an
append, and an attempt that started before a delete opened the deleted name. 0.2.0 has both.

**Cause.** All operations of a log entry had the time at which the entry began. With eight entries in flight, or across a pause of the
process, an entry stays open for as long as the fault lasts. Attempt timeouts and retention used the same time.

**Fix.** The leader reads the shard clock for each request. If the time has changed, it writes tag 7 and the new time before the
operation. Only version 7 of the entry has that tag, so entries of earlier releases apply as before. A request's maintenance and its command share one reading.

Sealing an old entry instead would need no tag. But a group has at most 64 entries in flight, so on a slow disk the leader would seal them faster than it commits them.

**Cost.** One reading of the monotonic clock for each request, and at most 7 bytes of log per millisecond and shard.

**Test.** `OperationTimeTest`.
