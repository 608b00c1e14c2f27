# A retry that resumed from heartbeat details lacked the earlier records

An independent model-run test found it.

**Symptom.** An activity that heartbeats its index and resumes from it committed only the records after that index.

**Cause.** The failed attempt's records are withdrawn, but its details claimed them as done.

**Fix.** After an attempt's first write, the plugins send only checkpoints. Any other heartbeat repeats the last details before that write if they are a string or a number, such as a job's id, and otherwise has none.

**Cost.** The retry repeats the work since the first write, and Temporal no longer shows those details.

**Rejected.** Marking the details and hiding them from the retry. The TypeScript SDK sends one value, so the mark would change its type for workflows and for workers of 0.4.0. Repeating an object is unsafe, because the activity may have changed it since.

**Tests.** `InterruptedActivityTest`, `temporal-activities.test.js` and `test_retry_resumes_from_heartbeat_details_before_first_write`.
