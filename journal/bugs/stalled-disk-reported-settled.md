# A cluster with a stalled disk was `settled`

A model-run operator's test stalled one node's fsyncs. After 40 s that node was ready and the cluster `settled`, so the test stopped a second node,
as the manual allows. Every shard stopped.

**Cause.** Only leadership consulted the duration of the running fsync. Readiness, pings and repair did not.

**Fix.** A node answers a ping only after an fsync has completed, and reports itself to the controller once one has run for 1 s. It is then
`down`, and its replicas are rebuilt after the repair delay. `/readyz` names the stall.

The test of that repair found a second bug. An idle leader with a stalled disk kept its shards forever: each request waited for a read of the store,
so no fsync ever started. An idle log therefore syncs `wal.end` once per report interval.
And a learner chose the stalled node as its source, again after each timeout, so such a node now ignores the probes of learners.

**Test.** `ReadinessTest`. `ControlPlaneTest` had stalled a disk to keep a node recovering, and now cuts a link.
