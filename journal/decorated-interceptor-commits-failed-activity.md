# A failed local activity commits if a plugin decorates the interceptors

**Open.** An independent model-run test of the Java Temporal plugin showed it on real processes. No fix was tried.

**Trigger.** In Java, a later plugin wraps each worker interceptor, and another delays the failure of a local activity that had returned. 0.2.0 does not commit it. A delayed result loses its records.

**Cause.** `LocalActivityInterceptor` cannot find itself among the wrappers, so it is not [innermost](inner-workflow-interceptor.md).

**Fix left to try.** Never count an `ActivityFailure` as a completion there, and compose the observer around the last interceptor.

**Test.** An expected failure in `DecoratedInterceptorTest`.
