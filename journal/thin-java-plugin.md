# The Java plugin computes its stream

**Problem.** The plugin searched candidate names, claims and histories for each attempt's stream, and read histories for outcomes. On the
[conformance suite](adapter-conformance.md), release 0.3.0 was exact in 7 of 30 programs.

**Decision.** The plugin computes a scope from its run's first event, and [the resolver](temporal-forks.md) decides everything that needs a history.

| Question | Choice | Rejected |
| --- | --- | --- |
| Where the start header comes from | The SDK's replay context, by reflection | The interceptor's `execute`: other interceptors change its header, and a signal handler can end the run before it |
| Where headers are added | On the commands of the completion call, like the position header | An outbound interceptor, after which a context propagator or external storage can replace them |
| How that call finds its run's scope | A map with weak values, which the workflow instance and the polled task pin | A cache with an expiry, which a workflow that sleeps would outlive |
| When the namespace id is read again | When the first field of a task token changes. It is only a cache key | A timer. After a development server's restart, the resolver would ignore the references until it expired |
| When a prepared activity is forgotten | After a definite answer, or after 100,000 later ones without one | A timeout: a paused worker would then complete without its stamp |
| Who applies an activity's timeout | The resolver, which the worker asks from the timeout on | The resolver's scans alone: they find only idle attempts, so one that kept writing was never fenced. The worker's own `Describe` also fenced writes while Temporal or the cluster was unreachable, which now waits until they return |

**A flaw that review found.** A child that inherits its scope must have a parent. Otherwise a context propagator could pass an activity's header to a workflow that the activity
starts, which would then close the caller's stream.

**Calls to Temporal.** `TemporalCallCountTest` runs three executions with 30 writing activities, 15 children and 3 successors. The plugin adds one `DescribeNamespace` in total.
`getStreamName` reads one event.

**Result.** 999 of 1,000 new programs were exact, with 1,273 resets and 7,048 attempts. The other one [lacked an end marker](bugs/silent-workflow-deleted.md).
A second run, from the seed 90001, was exact in all 1,000. That bug is a race, and was not fixed between the runs.

**Tests.** About 100 scenarios about claims, probes, the index stream and lookups were deleted with those mechanisms. `StreamOwnershipTest` now checks resets, deletes, zombies,
inherited children and reused ids by their records.
