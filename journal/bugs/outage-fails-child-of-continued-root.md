# An outage of Temporal failed the write of a continued root's child

An independent model-run test of both Temporal plugins showed this on real processes.

**Symptom.** The root had continued as new and written on another worker. The child's attempt failed, unlike in 0.2.0.

**Cause.** `hasRootEnded` reads the stream's uncached run, and the SDKs stop retrying after about 10 s in TypeScript and 60 s in Java.

**Fix.** Every activity's first write repeats its whole search after a transient failure of Temporal, for up to its start-to-close timeout. A cancellation in
TypeScript, or an interrupt or shutdown in Java, ends that earlier. With Temporal killed for 75 s, all six children committed their record once, in their only attempt.

**Cost.** Release 0.2.0 accepts such a write at once. Now the first write of each attempt of a child without its own stream waits until Temporal is back, so its
provisional records are late by the outage. They could not have committed earlier. The activity keeps its slot. If it heartbeats only between
writes, its heartbeat timeout can pass, and Temporal retries it.

**Tests.** `StreamOwnershipTest.writeOfAChildOutlastsTheRetriesOfTheSdk`, and `temporal-ownership.test.js`, which also checks when the wait ends.
