# The appends of a slow batch timed out as separate requests

An independent model-run test of the TypeScript client wrote 150 attempts from Chromium with a latency of 2 s. 91 appends failed. In 0.2.0, none did.

**Cause.** [A fix](shard-outage-fails-other-appends.md) split a batch at its first timeout. The appends then queued for the browser's 6 connections
while their timeouts ran.

**Fix.** That fix was undone, so an unanswered batch is resent whole, as in 0.2.0. The Java client does not use HTTP batches.

**Cost.** [One unavailable shard delays the other appends of its batch](shard-outage-fails-other-appends.md) again.

**Test.** `append-isolation.test.js`, "appends over 6 connections with a latency of 2 s are acknowledged".

## After an outage

A second attempt resent the batch whole, with a timeout of 6 s from its third copy on. Another independent model-run test paused two of three nodes
for 12 s, while Chromium wrote 600 attempts with a latency of 300 ms. In two of four pages, 247 and 157 appends failed. 0.2.0 completed all in 12.1 s.

**Open.** Undoing both attempts did not fix this. In three pages, 163, 60 and no appends failed. With 0.2.0, none failed in three pages.

**Cause.** Appends that a batch's response reports as unavailable are resent alone, and queue for the 6 connections. With 0.2.0's short timeouts, the
batch stays whole through this outage. [The `/healthz` probes for slow uploads](typescript-slow-transfers.md) now extend a large batch's timeout until
the node's 503s arrive. With a mocked `fetch`, 138 of 600 appends fail if the probes are answered, and none otherwise.

**Left to try.** Treat a response with 503 for every append as a failed request, which resends the batch whole to the next node.

**Test.** An expected failure in `append-isolation.test.js`, "appends over 6 connections are acknowledged after a shard's outage of 12 s".
