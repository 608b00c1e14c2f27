# A custom failure converter committed a failed local activity

An independent model-run test of the Java Temporal plugin used a `FailureConverter` that returns application exceptions. A local activity whose result
could not be serialized failed, but its records committed. Release 0.2.0 does the same.

**Cause.** `WorkflowInterceptor` took any exception other than a `TemporalFailure` for a completion whose result could not be decoded. For the same reason,
it did not recognize an abandoned activity, and fenced it.

**Fix.** After such an exception, the marker in the task's commands decides a local activity. Another activity counts as canceled if its scope is.

**Limit.** If external storage offloads even the marker's activity id, which has under 100 bytes, the marker is not recognized.

**Test.** `SdkExtensionsTest`.
