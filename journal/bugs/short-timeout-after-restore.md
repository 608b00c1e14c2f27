# Short timeouts kept the routes from before a restore

**Found by** an independent model-run test of the recent fixes.

**Symptom.** A Java client with a `requestTimeout` of 1.5 s never reached some streams after a restore.

**Cause.** The client [distrusts a route](routes-after-restore.md) after 2 s, and asks its seeds after 1 s. It measured both per request,
and each request failed first.

**Fix.** `OutageTimer` measures the time since work first found a shard without a usable leader, or a hash without a route.

**Cost.** None.

**Test.** `RouteRollbackTest`.
