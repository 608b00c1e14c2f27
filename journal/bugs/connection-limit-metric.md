# No metric counted the refusals at `--max-connections`

An independent model-run test of the operator's tools got 503 for 100 s, without a refusal count, an alert or a log line.

**Cause.** Those connections are refused before they reach the gateway, which counts refusals. So are those near the limit on open files.

**Fix.** Both count as `http_refusals_total{code="UNAVAILABLE"}`. At `--max-connections`, the node also logs a warning every 10 s, for binary
clients too, whose refusals have no metric.

**Tests.** `ConnectionLimitMetricsTest`, `SocketLimitTest.nearTheLimitOnlyNodesConnectUntilSocketsClose`.
