# A retry that resumed from heartbeat details lacked the earlier records

An independent model-run test found it.

**Symptom.** An activity that heartbeats its index and resumes from it committed only the records after that index.

**Cause.** The failed attempt's records are withdrawn, but its details claimed them as done.

**Fix.** After an attempt's first write, the plugins send only checkpoints. Any other heartbeat repeats a copy of the last details before that write, such as a job's id. Those may come from an earlier attempt.

**Cost.** The retry repeats the work since the first write, and Temporal no longer shows those details. Each heartbeat before a write copies its details.

**Rejected.** Marking the details and hiding them from the retry. The TypeScript SDK sends one value, so the mark would change its type for workflows and for workers of 0.4.0. The first fix repeated only strings and numbers, and a model-run review showed a job that was submitted twice.

**Second review.** An independent model-run test lost records again. Before the first write, the SDK got the activity's own object, and encoded it after later changes. Java also took an `AtomicInteger`
for immutable, and TypeScript's `structuredClone` dropped a nested `toJSON`. The SDK now gets the copy, which TypeScript makes with the worker's payload converter. If Java has no exact copy, the first write clears the details.

**Tests.** `InterruptedActivityTest`, `temporal-activities.test.js` and `test_retry_resumes_from_heartbeat_details_before_first_write`.
