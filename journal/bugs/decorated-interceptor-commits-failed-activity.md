# A failed local activity committed if a plugin decorated the interceptors

**Found by** an independent model-run test of the Java Temporal plugin, on real processes.

**Symptom.** A later plugin wrapped each worker interceptor, and another delayed the failure of a local activity that had returned. Its records committed,
unlike in 0.2.0. A delayed result lost its records.

**Cause.** The plugin searched the array of interceptors for its own observer, did not find it among the wrappers, and left it in an outer position.

**Fix.** It [composes the observer with the last interceptor](inner-workflow-interceptor.md), whichever that is. If it cannot modify the array,
it still counts no `ActivityFailure` as a completion.

**Test.** `DecoratedInterceptorTest`, for both cases.
