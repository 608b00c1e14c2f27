# The stock producer hung on a closed stream

**Found by** an independent model-run test.

**Symptom.** `flush()` never returned, or the client resent about 200 times per second.

**Cause.** It takes a 409 without `Producer-Expected-Seq` for a gap at 0.

**Fix.** `STREAM_CLOSED` repeats the received sequence in that header.

**Cost.** None.

**Tests.** `CloseResponseTest`.
