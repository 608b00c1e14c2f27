# One unavailable shard stopped a whole set

**Found by** an independent model-run test.

**Symptom.** With 3 of 40 streams unavailable, none of the others delivered a commit.

**Cause.** The failure ended the response, and each new response waited for all streams.

**Fix.** A set starts 100 ms after its first stream is ready, and reopens an unavailable stream every 500 ms from its position. It fails only if no stream is served.

**Cost.** A stream that only this node cannot reach waits instead of moving the reader.

**Tests.** `EventSetTest`.
