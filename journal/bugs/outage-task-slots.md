# A cluster outage stopped workflows that write nothing

An independent model-run test of the connectors killed the cluster and started 1,000 workflows that write. A workflow that only slept had not
completed after 120 s.

**Cause.** Each task that writes held one of the worker's 200 slots for the request timeout of 30 s, and Temporal retried it without end.

**Fix.** Every attempt starts with a search for its stream, and `WaitLimiter` bounds the searches of Java workflow tasks. Once one has waited for 5 s, 16
may keep waiting, and any other fails after 250 ms. An available shard answers sooner, so an outage of one shard does not stop the others.

**Cost.** In an outage of over 5 s, the workflow tasks beyond those 16 fail and run again, with their local activities. For up to 10 s after an
outage, the limit also applies to requests that are merely slow. A worker needs more than 16 workflow task slots to benefit.

**Open.** Activities that write can still fill the activity slots, in both plugins. [Limiting them failed workflows](outage-activity-attempts.md).

**Test.** `ClusterOutageTest`.
