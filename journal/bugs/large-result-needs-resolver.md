# An activity with a result over 64 KiB committed only through a resolver

An independent model-run test found it.

**Symptom.** Without a resolver, the records stayed prepared, and the next write failed after 30 s.

**Cause.** Temporal answers OK to an oversized result, so only the history shows the outcome.

**Fix.** The worker searches the newest events for its stamp, nine times in 13 s, and commits. After the first miss it also asks the resolver.

**Cost.** The worker sends the history request that the resolver sent before.

**Tests.** `ActivityOutputTest.activityWithALargeResultCommitsWithoutAResolver`, and its equivalents in TypeScript and Python.
