# A worker's shutdown committed half an answer

An independent model-run test found it.

**Symptom.** An activity that followed the manual's recipe for cancellation committed 10 of 40 records at SIGTERM.

**Cause.** The TypeScript and Python SDKs report a shutdown, a pause and a reset like a requested cancellation, and the plugins completed any attempt that returned.

**Fix.** An attempt of an activity type that has written on this worker, and that returns after a cancellation that nobody requested fails with that cancellation. Java does the same for an exception of `heartbeat`.

**Cost.** An activity that ignores such a cancellation and finishes is repeated. TypeScript cancels at once by default, so it exempts an activity that cannot have noticed: otherwise every deployment would repeat the running activities.

**Before the first write.** The plugin cannot tell such an attempt from one of a type that never writes. It fails both if Temporal will retry them, which an activity with retries must tolerate
anyway. That repeats an activity without output that notices the cancellation and finishes regardless. Its last attempt would fail for good, so that one **can still complete an empty answer** until its type has written on the worker.
Guessing from the result or from heartbeats was rejected: a model call that waits for its first token has sent none.

**Shielded threads.** Python took a heartbeat for the sign that a thread with `no_thread_cancel_exception` can stop, and missed one that only polls `is_cancelled()`. It now observes the cancellation event and details themselves.

**Tests.** `temporal-activities.test.js`, `test_worker_shutdown_commits_only_whole_answers` and `InterruptedActivityTest`.
