# A worker's shutdown committed half an answer

An independent model-run test found it.

**Symptom.** An activity that followed the manual's recipe for cancellation committed 10 of 40 records at SIGTERM.

**Cause.** The TypeScript and Python SDKs report a shutdown, a pause and a reset like a requested cancellation, and the plugins completed any attempt that returned.

**Fix.** An attempt that has written and returns after a cancellation that nobody requested fails with that cancellation. Java does the same for an exception of `heartbeat`.

**Cost.** An activity that ignores such a cancellation and finishes is repeated. TypeScript cancels at once by default, so it exempts an activity that cannot have noticed: otherwise every deployment would repeat the running activities.

**Tests.** `temporal-activities.test.js`, `test_activity_that_returns_at_worker_shutdown_is_retried` and `InterruptedActivityTest`.
