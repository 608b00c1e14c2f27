# One unavailable shard delays a TypeScript client's appends to other shards

An independent model-run test of the clients killed two of six nodes. One append to an unavailable shard shared a batch with 28 others, which
took 21 to 24 s, or failed with a `writeTimeoutMs` of 10 s. The one append failed after 53 to 56 s instead of 30 s. 0.2.0 does the same.

**Cause.** The client resends the whole batch until its request timeout exceeds the node's 5 s. An append that is then resent starts a
second `writeTimeoutMs`. No other TypeScript write has several streams. The Java client gets a separate response for each request.

Two fixes were undone. The bug needs a shard without a majority, whereas each fix failed appends to available shards that 0.2.0 completes.
In both, an append that left its batch inherited the batch's deadline, its count of copies and whether a copy may have taken effect.

| Attempt | The 28 appends took | Why it was undone |
| --- | --- | --- |
| Send each append alone after the batch's first timeout | 2 s | The separate requests timed out [on a browser's 6 connections](slow-batch-becomes-many-requests.md) and [on a slow uplink](split-batch-fails-on-slow-uplink.md) |
| Resend the batch whole, with a timeout of at least 6 s after two timeouts | 9 s | [Failover from a silent node was slower](batch-waits-for-silent-node.md), and [a browser's appends still failed after an outage](slow-batch-becomes-many-requests.md#after-an-outage). With a `writeTimeoutMs` of 3 s, the 28 still failed |

Undoing them also reopened a wrong error. If a batch's response has 503 for an append, and its separate resend gets 403, the client threw that
refusal instead of `UNAVAILABLE`, although the first copy may have taken effect. This was shown only with a mocked `fetch`.
`AppendBatcher` now converts that refusal itself.

**Left to try.** Keep the short timeouts, and leave one timed-out copy open for 6 s beside its resend. The first response is used.
A `/healthz` probe does not help behind a proxy, where another node answers it.

**Tests.** Three assertions in `append-isolation.test.js`: 1.6 s for the other appends and `writeTimeoutMs` plus 10 s for the unavailable one,
and the latter limit after immediate failures. The 403 has a plain test there.

**Fixed** in the node, which now sends each result as a line when it is ready. The client keeps its short timeouts, and each resend has only the appends without
a result, under one deadline. A batch whose results are all ready within 10 ms still gets one JSON document in one write. A proxy that ignores `X-Accel-Buffering` and buffers the
response brings the old delay back. Tests: `append-isolation.test.js` and `BatchResultStreamTest`.

**Still open** behind such a proxy, without WebSockets. With 10 of 40 appends for an unavailable shard, the others took 3.6 to 28 s against a mock. No response
arrives before the node's 5 s, so the client cannot tell which appends to separate. `append-requests.test.js` has the expected failure.
