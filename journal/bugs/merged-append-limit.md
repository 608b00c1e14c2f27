# Merged appends exceeded the request limit

**Found by** an independent model-run test of the Java client.

**Symptom.** With `--max-request-bytes` of 1 MiB, 50 small records and one of 1,040,000 bytes failed their attempt with `LIMIT_EXCEEDED`.

**Cause.** `AttemptWriter` concatenated its whole queue: up to 64 KiB, and one more batch of any size.

**Fix.** It merges up to 16 KiB, as the channel does, and sends a larger batch alone. A client merges before it knows a node's limit, so a
node refuses to start with a limit below 16 KiB.

**Tests.** `AttemptWriterTest`, `ServerCommandTest`.
