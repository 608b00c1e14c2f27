# A short outage used up the attempts of activities

An independent model-run test of the [limit on waiting tasks](outage-task-slots.md) paused the cluster for 26 s. Of 30 TypeScript workflows with
`maximumAttempts: 5`, 22 failed for good, and none on 0.2.0. In Java, a pause of 15 s failed 24 of 40 activities. No release had this bug.

**Cause.** `WaitLimiter` applied to every search for a stream. Each refusal cost an activity one attempt, so five attempts lasted about 21 s instead
of 165 s. `getStreamName` and the resolver shared the limit.

**Fix.** Only Java workflow tasks are limited, because Temporal retries them without a limit. The TypeScript plugin has no limiter. Both scripts now fail no activity.

**Cost.** As in 0.2.0, activities that wait for the cluster can fill a worker's slots, and those that write nothing queue behind them. The same test showed
that with full disks, where the limiter had never applied: a silent activity had not run after 75 s behind 500 writing ones. Lasting `OVERLOADED` probably
does the same, which was not run.

A running activity frees its slot only by ending its attempt. These alternatives were considered, and not built:

| Alternative | Objection |
| --- | --- |
| Refuse only when most slots are taken | The refused activity still loses an attempt, which may be its only one |
| Refuse with a `nextRetryDelay` of the request timeout | The same |
| Fail `STORAGE_FULL` at once | The same, for a disk that is freed within the timeout |
| Add a slot for each waiting activity | It overrides the application's limit on concurrency, and memory grows with the backlog |

**Tests.** `ClusterOutageTest` and `temporal-outage.test.js`. Both also show the full slots, as expected failures.

**Check.** An independent model-run review tried one more design: an activity that only waits for its acknowledgement frees its slot, and completes asynchronously. Its result and records then stay in memory,
so any bound on that memory is filled by a longer backlog. A separate task queue does separate the activities, but only the application knows which of them write. The limit holds, and is in the [manual](../../docs/temporal.md#outages).
