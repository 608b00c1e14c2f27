# Simulated workflows miss their timeout with a slow disk and little memory

**Fixed** by [a queue and a reserve of memory](../admission-queue.md). Seed 75001859 showed it, as the only failure of 10,000 seeds.

**Symptom.** With a disk latency of 19.9 ms and a memory budget of 4,324 bytes, 8 workflows were unfinished at the simulation's timeout. No promise about
records was violated, and 58 to 73 attempts completed in each 2 s from the last fault to that timeout.

**Cause.** Not isolated. The settings are those with which leaders keep refusing opens in `OpenStarvationTest`.

**Test.** It is in that class. Any change of timing decides whether the seed fails, so the test also runs 24 workflows with 4 KiB and 80 ms.
