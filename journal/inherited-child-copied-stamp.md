# An inherited child's reset run follows a copied stamp

An independent model-run test of the Temporal plugins found this in both. It is open. The name also changes in release 0.2.0.

**Symptom.** A child writes to its root's stream and then to the inheriting run's, is reset to a task between both writes, and ends without another. `getStreamName` returns the
inheriting run's stream while it runs, and the original root's afterwards.

**Cause.** For a [copied stamp](copied-child-stamp.md), the lookup considers only the child's own stream as an alternative.

**Why it stays.** No fix was attempted. The search for an inheriting run works only while that run's execution is running. A stable answer needs the stamps of the base run after the reset point.

**Test.** `temporal-ownership.test.js` expects the failure.
