# An abort reached a fork's own children, and a late fork lost its TTL

An independent model-run test found it on real processes.

**Symptom.** A token for a superseded generation could fence any producer of its fork. The fork of an expired generation never expired.

**Cause.** An abort was always forwarded to the last successor. The expiry in a conversation's tombstone applied only to the expired generation itself.

**Fix.** An abort goes where its open would: to the side generation, unless the seed lists the producer. A successor of the alias inherits that expiry too.

**Limit.** Before the seed, and for an open continuation, no prefixes are known, so the abort still goes to that stream. It also reaches the children that the fork has inherited.

**Tests.** `GenerationTest.abortOnASupersededGenerationSparesTheChildrenOfItsFork` and `ForkRetentionTest.forkOfAnExpiredGenerationInheritsTheTtlOfItsName`.
