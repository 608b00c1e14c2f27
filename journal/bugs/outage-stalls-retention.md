# A silent object store stopped the retention of local streams

An independent model-run test found it on real processes.

**Symptom.** With 100 archived names due, local streams stayed above their `size` for over 70 s.

**Cause.** One pass served all names, and waited 5 s for each block before it sent a page's commands.

**Fix.** The local pass skips every block. If it has skipped one, a second pass starts on its own schedule, and fetches four blocks at a time.

**Rejected.** Skipping all blocks after one refusal does not help if the store answers each read after 4 s.

**Cost.** While archived names or offloaded records are due, a leader scans its names twice.

**Test.** `TieringTest.silentStoreDelaysNoRetentionOfLocalStreams`.
