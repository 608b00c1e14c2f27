# The appends of a slow batch timed out as separate requests

An independent model-run test of the TypeScript client wrote 150 attempts from Chromium with a latency of 2 s. 91 appends failed. In 0.2.0, none did.

**Cause.** [A fix](shard-outage-fails-other-appends.md) split a batch at its first timeout. The appends then queued for the browser's 6 connections
while their timeouts ran.

**Fix.** An unanswered batch is resent whole, with a longer timeout from its third copy on. The 150 appends take 5.6 s. The variants with a slow
fsync and a paused node pass too. The Java client does not use HTTP batches.

**Cost.** Appends that share a batch with an unavailable shard take 9 s instead of 2 s. That test's limit rose from 1.6 s to 8.6 s.

**Test.** `append-isolation.test.js`, "appends over 6 connections with a latency of 2 s are acknowledged".

**Open.** Appends that a batch's response reports as unavailable are still resent alone. With a mocked `fetch`, 6 connections, a latency of 300 ms and
an outage of 12 s, 234 of 600 failed at `writeTimeoutMs`. 0.2.0 exceeded that limit and completed them in 42 s. A fix left to try is to resend them as
one batch, which must also move on to the next node. It is an expected failure in the same file.
