# An HTTP append that raced its open was stored as raw JSON

An independent model-run test of the core aborted an attempt before its open, which creates the stream. The next attempt sent its `open`
and its first `append` as concurrent requests. About half of the text and binary streams then stored the record's JSON string, with its quotes.
0.2.0 has it.

**Cause.** `AttemptEndpoint` decodes records by a description that it fetches first. Before the open, that has the placeholder type
`application/json`. The leader accepted the append after the open had changed the type, and the gateway cached the wrong kind.

**Fix.** A description without undecided attempts proves that the attempt was not open. Unless the batch opens it, the gateway sends the append
without its records, to get the leader's refusal. If the leader accepts it, the answer is `NOT_OPEN`, and nothing is cached.

**Cost.** An append that races its open gets `NOT_OPEN` more often, and must then be resent.

**Test.** `ContentTypeChangeTest.appendThatRacesItsOpenStoresNothingUntilItIsResent`.
