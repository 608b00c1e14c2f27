# A custom failure converter committed a failed local activity

An independent model-run test of the Java Temporal plugin used a `FailureConverter` that returns application exceptions. A local activity whose result
could not be serialized failed, but its records committed. Release 0.2.0 does the same.

**Cause.** `WorkflowInterceptor` took any exception other than a `TemporalFailure` for a completion whose result could not be decoded. For the same reason,
it did not recognize an abandoned activity, and fenced it.

**Fix.** After such an exception, the marker in the task's commands decides a local activity. Another activity counts as canceled if its scope is, unless
it waits for its cancellation. A second independent test found three errors in the first version, all corrected: it required a failure marker with the last
attempt's id, missed a top-level `CanceledFailure`, and reordered the undecodable result of an activity that had waited. A third test found that the second version
took a timeout in a canceled scope for an abandonment, and a fourth that its correction missed an `ApplicationFailure`.

A fifth test found three more cases. A codec that threw an `ApplicationFailure` for a result lost a completed local activity's records. An
`ActivityFailure` with a converted cause fenced an abandoned activity. A converted timeout in a canceled scope counted as an abandonment.

**Final fix.** Converters and codecs choose the exception, so the interceptor uses the SDK's callback thread that completes the promise.
The thread's name shows whether the activity failed. It delivers a cancellation only if it was created after the scope's cancellation.
An SDK with other thread names is safe: a local activity's marker then decides. The TypeScript plugin reads raw activation jobs, and needed no change.

**Limit.** If external storage offloads even the marker's activity id, which has under 100 bytes, any failure marker in the task counts as that activity's.

**Test.** `SdkExtensionsTest`, `PayloadValidationTest`.
