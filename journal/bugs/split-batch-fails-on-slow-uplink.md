# The appends of a resent batch timed out on a slow uplink

An independent model-run test of the TypeScript client cut the connection of a batch of 20 records of 24 kB at 40 kB/s. 18 appends failed.

**Cause.** [A fix](shard-outage-fails-other-appends.md) resent the appends in parallel. Each timeout covered only its own size, although they shared the link.

**Fix and cost.** That fix was undone, so the batch is resent whole, as in 0.2.0, and [its bug](shard-outage-fails-other-appends.md) is open again.

**Test.** `append-slow-uplink.test.js`.
