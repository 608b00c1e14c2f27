# The loss of the controller hid unavailable shards

An independent model-run test of the operator's tools killed the controller's node in a cluster with one replica. Three shards were unavailable,
and `unavailable_shards` stayed 0 on the other nodes.

**Cause.** `HealthProbe` checked a remote shard only if its voters were recorded as down, which only the controller does.

**Fix.** While `FailureReporter` knows of a node whose health differs from its record, a scrape pings the members of that node's groups,
and then other nodes, up to the limit of 64.

**Cost.** Those pings during an outage. A healthy cluster sends none.

**Test.** `ControllerLossMetricsTest`.
