# A stall turned a sequence gap into 503

**Found by** an independent model-run test of the stock Durable Streams producer, with five requests in flight.

**Symptom.** After a pause of 0.7 s of the leader, a batch that had overtaken its predecessor got 503 instead of 409. The producer does not resend after 503, so
all its later batches were behind a gap.

**Cause.** The gateway resent the batch to the new leader. Its first copy was unanswered and could still apply, so no refusal of the resend was definite.

**Fix.** A copy [ends with its term or its deadline](../request-order.md). A producer's position only rises, so a gap that the leader reports after that proves that no copy
has applied or will. Until then the gateway resends the batch.

**Tests.** `ResendSafetyTest.gapIsDefiniteAtOnceAfterAnElection` and `gapIsNotReportedWhileAnEarlierCopyIsValid`.
