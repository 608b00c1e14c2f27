# An outage of Temporal fails the write of a continued root's child

**Open.** An independent model-run test of both Temporal plugins showed it on real processes. No fix was tried.

**Trigger.** The root has continued as new and written on another worker. The child's attempt fails, unlike in 0.2.0.

**Cause.** `hasRootEnded` reads the stream's uncached run without the [bound](child-write-in-temporal-outage.md).

**Fix left to try.** Apply that bound to this read too.

**Test.** An expected failure in `temporal-ownership.test.js`.
