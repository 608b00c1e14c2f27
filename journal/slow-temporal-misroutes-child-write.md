# An inherited child writes to the old stream if Temporal is slow

**Open.** An independent model-run test of both Temporal plugins showed it on real processes. No fix was tried.

**Trigger.** Its root ends and is reset before the stream closes, and the search for that end takes over 2 s. `getStreamName` returns a stream without the record. 0.2.0 does not do this.

**Cause.** The [bound on that search](child-write-in-temporal-outage.md) covers all its calls, and its expiry counts as no end.

**Fix left to try.** Bound each call instead, which covers latency but not an outage.

**Test.** An expected failure in `temporal-ownership.test.js`.
