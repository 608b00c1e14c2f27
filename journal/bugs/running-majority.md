# Shards stayed down although two of three nodes ran

**Found by** an independent model-run test.

**Symptom.** No stream accepted a write after all nodes were killed and two restarted. The same followed when A was paused for 14 s, B was killed, and A resumed.

**Cause.** A restarted replica had no evidence of what it had acknowledged, so it asked every voter. And only a commit with B could end A's suspension.

**Fix.** A [boot witness, an arbiter and a later final suspension](../running-majority.md). That entry has the cost, and the cases that remain.

**Wrong guess.** An arbiter alone would fix the second case. Three machines have no fourth party to hold one.

**Tests.** `RunningMajorityTest`, `SuspensionTest`, `RecoveryModelTest` and `BootWitnessFileTest`.
