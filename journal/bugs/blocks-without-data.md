# Blocks without data reached a client's `onmessage`

**Found by** an independent model-run test.

**Symptom.** A `fetch-event-source` reader that parsed each message got no record, and reconnected forever.

**Cause.** That library delivers a block without data as an empty message. Each response began with such a block for its id, and each keep-alive was one.

**Fix.** A keep-alive is a single line. The first id is omitted on a resume, and if stored records follow. Readers with `earlyHeaders` or `activeKeepAliveMs` get both blocks as before, because they time them.

**Still open.** A new reader at the tail needs the id to notice a delete, so that library delivers one empty message. Its resume has none.

**Wrong guesses.** A `start` event for every first id changed the documented sequence of events, and broke the tests that read it. A second try, only for readers that get the empty block, still broke nine.
`tail` took the first id for a sign that a node had accepted its request, and now takes the headers.

**Tests.** `SseWriterTest`, which also has the expected failure.
