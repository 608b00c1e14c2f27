# An attempt that failed during an outage stayed provisional

An independent model-run test of the Temporal plugins found this in both. It was a regression from [extended-activity-timeout](extended-activity-timeout.md).

**Symptom.** An attempt failed while the cluster was down for 70 s, and its retry was due in 10 minutes. Its record was still provisional 60 s after the recovery. Nothing committed.

**Cause.** The failure canceled the worker's timer and sent one abort. The resolver decides no attempt of a pending activity.

**Fix and cost.** The worker repeats that abort until it shuts down, as it does [after a timeout](lost-timeout-abort.md). That keeps one request pending for each open attempt that fails during an outage.

**Test.** `temporal-failures.test.js`. Java was checked on real processes only.
