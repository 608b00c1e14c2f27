# A `GET` got no response after the client's shutdown

**Found by** an independent model-run test.

**Symptom.** A client that shut down its sending side after a complete request got no byte.

**Cause.** The end of input closed the channel.

**Fix.** A read that is not a tail now finishes first. A write is still dropped, because a shutdown cannot be told from a close.

**Cost.** The connection of an abandoned read stays open for up to 5 s.

**Wrong guesses.** The first fix missed a shutdown that arrives while `ProtocolDetector` has the channel, which an independent model-run test found.

**Tests.** `HeadRequestTest`, `HttpConnectionTest`.
