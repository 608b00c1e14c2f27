# One body of empty objects ended a node

**Found by** an independent model-run test.

**Symptom.** 16 MB of `{}` in `POST /v1/events` ended a node with a heap of 384 MiB.

**Cause.** `JsonBody` counted only scalars, and no account was charged for any value.

**Fix.** Every value counts. The parser takes a reservation, and an endpoint gets it only through `HttpExchange.parseBody`, which charges the connection as the values are created.

**Cost.** A body has 160 bytes charged for each value outside its records, in steps of 4,096 values, and its arrays and objects count toward the limit of 262,144.

**Wrong guesses.** With steps of 64 values, a set evicted connections that were smaller than itself, and was then refused anyway.

**Tests.** `RequestMemoryTest`, `RetainedHeapTest`.
