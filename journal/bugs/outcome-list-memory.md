# Long producer names in recent outcomes exhausted the heap

An independent model-run test of the core sent one `HEAD` to each of 40,000 streams with 8 commits of a producer whose name had 1,000 bytes.
A node with a heap of 256 MiB ran out of memory after about 27,000 requests.

**Cause.** The stream cache's size estimate omitted the header's recent outcomes, which open streams have since row version 6.

**Fix.** `StreamState.estimateBytes` counts them, and the plain producer that closed the stream. Only the cache uses that estimate, so
logged entries apply as before.

**Cost.** A stream with 8 such outcomes counts about 1 KB more, so the cache holds fewer of them.

**Test.** `BoundedStateTest.sizeEstimateIncludesTheProducerNamesOfRecentOutcomes`.
