# An append at a rollback's sequence lost its first record

An independent model-run test found it on real processes.

**Symptom.** A writer did not count its rollback. Its next append was acknowledged without its first record.

**Cause.** `executeAppend` took every sequence below the next one for a duplicate.

**Fix.** An append that covers the latest rollback's sequence gets `INVALID_REQUEST`. That is the highest withdrawn sequence, so the row needs no new field. The log has appends without their duplicates, so replicas never run this check.

**Rejected.** Checking every rollback's sequence, which the row does not have. A writer that miscounts is refused at its first mistake.

**Tests.** `StateMachinePropertiesTest.rollbacksMatchTheReferenceModel`.

**Open.** An append at an earlier rollback's sequence is still acknowledged as a duplicate, because an attempt stores rollbacks and withdrawn records in one set. `RollbackTest.appendAtAnEarlierRollbackIsRefused` is an expected failure.
