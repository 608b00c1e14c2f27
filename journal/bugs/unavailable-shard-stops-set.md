# One unavailable shard stopped a whole set

**Found by** an independent model-run test.

**Symptom.** With 3 of 40 streams unavailable, none of the others delivered a commit.

**Cause.** The failure ended the response, and each new response waited for all streams.

**Fix.** A set starts 100 ms after its first stream is ready, and an unavailable stream ends it only after 3 s, unless no stream is served.

**Cost.** During the outage, the reader resumes every 3 s.

**Wrong guesses.** The first fix retried the stream on the same node. An independent model-run test cut only that node off from a shard, and its readers lacked commits for over 60 s.

**Tests.** `EventSetTest`.
