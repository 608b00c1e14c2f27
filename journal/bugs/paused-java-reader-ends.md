# A Java reader failed after a pause beyond its token's lifetime

An independent model-run test found it on real processes.

**Symptom.** The reader threw `UNAUTHENTICATED`, although its supplier had a new token a second later.

**Cause.** It reconnected before the renewal, and took the refusal as final.

**Fix.** A reader that has started resumes up to ten times, a second apart. It counts tries instead of time, so a second pause uses none. With a fixed token that has expired, it fails that much later.

**Tests.** `ChannelTokenTest.readerWaitsForTheReplacementOfItsExpiredToken`.
