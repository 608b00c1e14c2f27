# The retention deleted what a second reset needed

**Symptom.** With `--retention-ms`, a run was reset, and reset again after the retention. The second fork was empty.

**Cause.** The first reset ended the run's generation, which started its retention although the workflow still ran. A TTL had the same effect, because
readers and writers renew only the fork. The conversation also showed `omitted` for the surviving records, which it reads from the first generation.

**Fix.** The leader postpones both deletes while a successor exists, or for one grace period while it awaits its seed. `ForkRetention` checks again when that
successor can be deleted at the earliest, and at least hourly.

**Rejected.** Seeding from the first fork's copies. They end at the first reset point, so a reset to a later point would still lose records. It would also undo a delete.

**Cost.** An execution keeps all its generations until its last one is deleted, as it does without a retention. Each costs a log entry per retention period or hour.

**Tests.** `ForkTest.secondResetOfARunKeepsItsRecordsAfterTheRetention` and `ForkRetentionTest`.
