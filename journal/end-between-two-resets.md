# An inherited child misses an end between two resets of one run

An independent model-run test of the Temporal plugins found this in both. It is open, and a regression against release 0.2.0.

**Symptom.** A running root is reset. That run writes and is terminated, and the original run is reset again before the stream closes. The inherited child's next record goes to the
old stream, unless the second reset run has written or been looked up.

**Cause.** The [search for the root's end](reset-before-close-child.md) follows the base run's `reset_run_id`, which the second reset replaced.

**Why it stays.** No fix was attempted. A second search could start at the run in the stream's reference. It would add reads to each write of a child whose root has continued as new.

**Test.** `temporal-ownership.test.js` expects the failure.
