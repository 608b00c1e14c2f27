# An age policy depended on the wall clock

An independent model-run test found it on real processes.

**Symptom.** After the clocks of a majority were two hours behind for 5 s, `age=240s` trimmed the commits from that time within 25 s. After a restore of an earlier state, every later commit was trimmed late by that state's age.

**Cause.** A commit has only a wall clock time. The policy compared it with the offset of fixed expiries, which forgets a large backward step and never rises.

**Fix.** At feature level 3, a shard [stores the offsets that have dated its commits](../commit-ages.md), and the policy uses the lowest one within the age. The scan takes them from the snapshot that has the commits, so a step during a scan counts too.

**Tests.** `PolicyEnforcementTest.ageIsElapsedTimeWhateverTheWallClocksShow` checks both bounds under random steps and restarts.
