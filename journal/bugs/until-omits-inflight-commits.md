# `--until` omitted commits that were in flight when an upload began

An independent model-run test found it. 0.4.0 has it too.

**Symptom.** A restore to the start of an upload lacked commits dated up to 44 ms earlier.

**Cause.** A log object had the time of its upload, but ended at the commit index. Uncommitted entries were already dated earlier, and a restore stops at the first object that reaches its time.

**Fix.** While the leader has unapplied entries, the object gets the commit time of the applied state.

**Cost.** A busy shard's reported time is one commit latency earlier. Objects from earlier releases keep their times, and a base still has the time of its snapshot.

**Test.** `ContinuousBackupTest.restoreToATimeHasTheEntriesThatWereUncommittedThen`.
