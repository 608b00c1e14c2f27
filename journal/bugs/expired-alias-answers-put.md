# An expired stream answered a `PUT`, its conversation and the feed

An independent model-run test found it on real processes.

**Symptom.** For 60 s after an alias's TTL, a `PUT` of its name got 200 and had no effect, so the next generation never expired. The conversation and the feed returned the expired records.

**Cause.** Only a request's own stream ran its due maintenance, and a live read skipped even that.

**Fix.** A create first runs the maintenance of the alias that it is compared with. A live read takes the short path only while no maintenance is due. Both use the request's issue time, so a delayed request expires nothing.

**Tests.** `ExpiryPathsTest` asks through every path just before and after the deadline. `NameExpiryTest` covers an uncached alias.
