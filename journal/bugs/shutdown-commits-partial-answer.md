# A worker's shutdown committed half an answer

An independent model-run test found it.

**Symptom.** An activity that followed the manual's recipe for cancellation committed 10 of 40 records at SIGTERM.

**Cause.** The TypeScript and Python SDKs report a shutdown, a pause and a reset like a requested cancellation, and the plugins completed any attempt that returned.

**Fix.** An attempt of an activity type that has written on this worker, and that returns after a cancellation that nobody requested fails with that cancellation. Java does the same for an exception of `heartbeat`.

**Cost.** An activity that ignores such a cancellation and finishes is repeated. TypeScript cancels at once by default, so it exempts an activity that cannot have noticed: otherwise every deployment would repeat the running activities.

**Limit.** Before a type's first write on a worker, the plugin cannot tell it from one that never writes, and an empty answer can complete. Failing every activity would repeat
the side effects of those that have no output. Python exempts a thread with `no_thread_cancel_exception` that has sent no heartbeat.

**Second review.** Python and TypeScript noted a type only when its writing attempt had ended, so a concurrent silent attempt still completed. They now note it at the first write. A shielded Python thread that polls `is_cancelled()` without heartbeats remains affected.

**Tests.** `temporal-activities.test.js`, `test_worker_shutdown_commits_only_whole_answers` and `InterruptedActivityTest`.
