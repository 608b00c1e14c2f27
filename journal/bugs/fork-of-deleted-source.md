# A fork lacked deleted or trimmed survivors without a sign

An independent model-run test found it on real processes.

**Symptom.** The reset of a deleted generation started empty. A second reset had a child's first and third step, because a policy had trimmed the second from the first fork, or a TTL had deleted its side generation.

**Cause.** The resolver selects survivors from listings, which show neither, and the planner skipped a range whose source was deleted.

**Fix.** From feature level 3, such a range is a gap as after a restore: the fork ends with `data-lost`, and its writers get a continuation. The resolver sends that range if the history before the reset point has a stamp, or the deleted stream had earlier runs or children. The planner adds the gap itself if children write on, and a later stream that children have written was deleted, or trimmed beyond its copies. The first version counted any trim, which a review found. A side generation stays as long as its generation.

**Cost.** Readers of such a fork stop at `data-lost`, and so do those of its later forks. A trim shows no producers, so the gap may be reported although no survivor is missing. A continuation without a restore has the loss id 1.

**Tests.** `GenerationTest`, `RandomizedExecutionTest`, `ForkRetentionTest` and `ForkTest.forkOfADeletedStreamEndsWithDataLostIfItLacksSurvivors`.
