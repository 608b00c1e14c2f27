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

Undoing both attempts did not fix this. In three pages, 163, 60 and no appends failed. With 0.2.0, none failed in three pages.

**Cause.** Appends that a batch's response reported as unavailable were resent alone, and queued for the 6 connections. With 0.2.0's short timeouts, the
batch stays whole through this outage. [The `/healthz` probes for slow uploads](typescript-slow-transfers.md) extend a large batch's timeout until
the node's 503s arrive.

**Fix.** The appends with 503 form a second batch, which is resent until each has another status or `writeTimeoutMs` has passed.
An append ends with its first other status.

**Cost.** An append whose shard has recovered waits for its batch's response, which takes 5 s while another shard of that batch is unavailable.

**Tests.** `append-isolation.test.js`, "appends over 6 connections are acknowledged after a shard's outage of 12 s" and "appends that got 503 are resent together".
