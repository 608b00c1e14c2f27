# A running activity was fenced if an interceptor returned an early result

**Found by** an independent model-run test of the Java Temporal plugin, on real processes.

**Symptom.** A later plugin's interceptor returned a fallback value and left the activity running. After the workflow's next write, each attempt got `FENCED`, as in 0.2.0.

**Cause.** The plugin took the substituted promise for the activity's completion.

**Fix.** The [innermost interceptor](inner-workflow-interceptor.md) observes the SDK's promise, and the main one finds that outcome by activity id.

**Test.** `EarlyActivityResultTest`.
