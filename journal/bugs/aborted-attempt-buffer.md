# Failed Java activities leaked the writer's buffer

An independent model-run test found it on real processes.

**Symptom.** After 32 MiB of records in activities that failed directly after a write, every write of the worker blocked.

**Cause.** Appends that wait for the answer to an `open` are charged to the buffer. An abort made the writer skip them, so neither an acknowledgement nor a refusal released them. A `flush` waited for them too.

**Fix.** An abort that discards such writes fails the attempt, as it did after a `prepare`. That one path releases the buffer and the waiters.

**Tests.** `AttemptWriterTest.abortBeforeTheAnswerToItsOpenReleasesTheBuffer`.
