# A running activity is fenced if an interceptor returns an early result

**Open.** An independent model-run test of the Java Temporal plugin showed it on real processes. No fix was tried.

**Trigger.** In Java, a later plugin's interceptor returns a fallback value and leaves the activity running. After the workflow's next write, each attempt gets `FENCED`.

**Cause.** The plugin takes the substituted promise for the activity's completion. 0.2.0 does too.

**Fix left to try.** Observe the SDK's promise from the [innermost interceptor](inner-workflow-interceptor.md), by activity id.

**Test.** An expected failure in `EarlyActivityResultTest`.
