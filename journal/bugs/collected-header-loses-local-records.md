# A deferred local activity lost its records after a garbage collection

**Found by** an independent model-run test of the Java Temporal plugin, on real processes.

**Symptom.** A later plugin's interceptor returned a completed promise, and started the local activity later. Its records were lost, as in 0.2.0.

**Cause.** `OutputRegistry` has weak values, and only the returned promise held the records.

**Fix.** The [innermost interceptor](inner-workflow-interceptor.md) creates the records when the call reaches the SDK, and the SDK's promise holds them.

**Test.** `DeferredLocalActivityTest`.
