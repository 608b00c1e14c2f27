# The appends of a resent batch timed out on a slow uplink

An independent model-run test of the TypeScript client cut the connection of a batch of 20 records of 24 kB at 40 kB/s. 18 appends failed.

**Cause.** [A fix](shard-outage-fails-other-appends.md) resent the appends in parallel. Each timeout covered only its own size, although they shared the link.

**Fix and cost.** [The batch is resent whole](slow-batch-becomes-many-requests.md). It completes in 13.8 s.

**Test.** `append-slow-uplink.test.js`.
