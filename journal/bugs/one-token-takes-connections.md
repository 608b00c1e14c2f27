# One token could take all connections, and the front of every queue

**Found by** an independent model-run review.

**Symptom.** At `--max-connections`, every other token was refused. Its uploads and large reads waited behind all of the first token's.

**Cause.** A connection is admitted before its token is read, and the queues for memory served arrival order.

**Fix.** While one token holds over half of the limit, a node admits 1/64 more connections until they have shown a token. One whose token has under half as many
replaces the dominant token's oldest connection. Any other gets the usual 503. The queues for bodies and for pages serve the tokens in turn.

**Rejected.** Evicting at the accept. A cluster with one shared token would then close a connection for each new one, and so could a caller without a token.

**Cost.** About 150 bytes per connection with a token, by arithmetic.

**Still open.** One token can fill the memory for unanswered requests, which no eviction frees, and the limit on open files. A holder of many tokens counts as many callers.

**Tests.** `ConnectionLimitsTest`, `ConnectionLifetimeTest`, `FrameDecoderTest.tokensTakeTurns` and `OutputBudgetTest`. The expected failure is in `SessionGuardTest`.

A second test found that the first victim was an HTTP/2 connection, with the streams of all its tokens. Its streams now yield first (`ConnectionLimitsTest`).
