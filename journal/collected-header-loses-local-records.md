# A deferred local activity loses its records after a garbage collection

**Open.** An independent model-run test of the Java Temporal plugin showed it on real processes. No fix was tried.

**Trigger.** In Java, a later plugin's interceptor returns a completed promise, and starts the local activity later.

**Cause.** `OutputRegistry` has weak values, and only the returned promise held the records. 0.2.0 loses them too.

**Fix left to try.** Register new records if the header's key belongs to the run but is absent.

**Test.** An expected failure in `DeferredLocalActivityTest`.
