# Uploads that timed out during an outage exhausted the heap

An independent model-run test of the limits paused two of three nodes. 100 clients sent records of 4 MiB to the third, disconnected after
0.1 s and resent. That node, with a heap of 512 MiB, exited with `OutOfMemoryError`.

**Cause.** A disconnect released the body's reservation, while the forwarded request stayed in the gateway's client for up to 5 s.

**Fix.** `AbandonedRequests` counts such a request until the cluster answers. At its limit, new requests of the same size class get 429.
Keeping the reservation was rejected: small bodies have none, and other uploads would wait without an answer.

**Cost.** While clients abandon requests to one unavailable shard, requests of that size class to other shards can get 429 too.

**Test.** `RequestMemoryTest.uploadsOfDisconnectedClientsCountUntilTheClusterAnswers`.
