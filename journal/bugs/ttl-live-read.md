# A caught-up reader lost a large record to the next delete

An independent model-run review appended 1.5 MB to a stream with a TTL, and deleted it with the next request. Of 720 caught-up readers, 38 got a failure
instead of the record. Without a TTL, 2 did.

**Cause.** A commit's notification omits a record of that size, so the tail reads it. That read [waited for a renewal](ttl-held-pages.md) at the leader,
and the delete was applied first.

**Fix.** A live read does not renew the TTL, which the append and the tail's timer already do. It costs nothing, and followers serve such reads again.

**Test.** `SubscriberTtlTest.liveReadPrecedesTheNextDelete`.
