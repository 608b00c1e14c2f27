# The CLI reported a resend's refusal as definite

**Found by** an independent model-run review of the code.

**Symptom.** After a 503, a resent `stream close` printed `STREAM_NOT_FOUND` or `UNAUTHENTICATED`, although its first copy might have
applied.

**Cause.** `ClusterApi` kept no record of unanswered copies.

**Fix.** After a 5xx response or a failure beyond the connection's setup, a refusal that says nothing about the earlier copy is reported as
an unknown result. That covers every command.

**Cost.** None.

**Test.** `ResendTest`.
