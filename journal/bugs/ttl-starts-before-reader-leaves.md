# After a tail, a stream expired up to half of its TTL early

An independent model-run test found it on real processes.

**Symptom.** With a TTL of 60 s, a reader tailed for 28 s and left. The stream was deleted 42 s later.

**Cause.** A node renewed a lease every half TTL, but a lease lasts 10 s, and the TTL starts no later than its end. A lagging Java client's own renewals had the same gap, from a TTL of 100 s.

**Fix.** Both renew within the lease: every 2.5 to 5 s. A tail of a stream with a long TTL therefore logs one command every 5 s, where it logged one per half TTL.

**Rejected.** Counting the release from its own time misses a failed node. A lease of half the TTL would keep a failed reader's stream for that long.

**Tests.** `TtlRenewalTest.longTtlStartsWhenItsReaderLeaves` and `ExpiryPathsTest`. `slowUploadDoesNotRenewATtlThatIsNotDue` required the early expiry, and `ttlStartsWithinOneLeaseOfTheLastByteOfAnUpload` replaces it with both bounds.
