# A batch waited 6 s for a silent node from its third copy on

An independent model-run test of the TypeScript client paused one of three nodes behind nginx. 29 to 41 of 300 appends took 9.7 s, or about as many
failed with a `writeTimeoutMs` of 8 s. In 0.2.0, the slowest took 6.1 s and none failed.

**Cause.** [A fix](shard-outage-fails-other-appends.md) treated any two timeouts as an unavailable shard, and raised the next timeout to 6 s.
A proxy can route several copies in a row to the same silent node.

**Fix and cost.** That fix was undone, so its bug is open again.

**Test.** `append-isolation.test.js`, "a batch that a proxy routes to a silent node three times is acknowledged within 6.5 s".
