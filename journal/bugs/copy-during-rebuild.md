# A backup from during a rebuild reported recovered groups as erased

An independent model-run review found this in the code. Two such reports in one group make a restore of all nodes wait for an operator.

**Cause.** After a copy, `LostLogFile` applied the recorded erasure or damage to the groups that had already recovered from it.

**Fix.** `wal.lost` lists those groups with their own cause, which is the copy or the upgrade.

**Test.** `LostLogFileTest`.
