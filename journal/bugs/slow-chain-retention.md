# The retention deleted a chain of forks at one generation per second

An independent model-run test found it on real processes.

**Symptom.** 1,951 of 2,001 generations remained a minute after the last had ended.

**Cause.** Each generation waited for its direct successor, and checks again at most once per second.

**Fix.** Once the end of the chain is deleted, the generations before it no longer wait for each other. A check loads 64 streams, so a longer chain loses about 32 generations per second.

**Cost.** Each check loads up to 63 successors instead of one.

**Tests.** `ForkRetentionTest.longChainStaysUntilItsLastGenerationEndsAndIsThenDeletedInBatches`.
