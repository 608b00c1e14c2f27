# Batches for an unavailable shard made nginx refuse other requests

An independent model-run test of the clients killed two of six nodes, and resent batches of `append` and `prepare` for unavailable shards.
Behind the packaged nginx, 16 to 28% of the reads of an available stream got 502.

**Cause.** A batch had up to three consecutive waits of 5 s: for its loop, for its streams' content types, and for its commands. nginx counts a
node as failed after 6 s. The commands of available streams also waited for the content types of all others.

**Fix.** These waits share one deadline of 5 s, also in a single `append`. Operations without a result then get `UNAVAILABLE`, and their memory
counts as abandoned. Each stream waits only for its own content type. The wait for the loop ends after 4 s, since a full queue would otherwise
start every batch just before its deadline. All 377 reads of the same case got 200.

**Other endpoints.** Other writes of streams send one cluster request. A listing starts its last query within 250 ms. A read ends at its first
unavailable query, but a slow query can precede that one. Reads got no overall deadline, because they may wait for memory or a slow link.
nginx now gives `/v1/attempts/records` the 60 s of the other reads.

**Cost.** A batch that makes progress but needs over 5 s gets `UNAVAILABLE` for its remainder. Behind nginx, a read of `/v1/attempts/records`
from a paused node waits for 60 s or for the client's own timeout.

**Test.** `BatchTimeoutTest`, and `BatchPacerTest.queueTimeoutDoesNotRefuseAStartedBatch`.
