# A `PUT` of a fork's successor made the seed copy nothing

An independent model-run test found it on real processes.

**Symptom.** The seed was acknowledged, the fork lacked the survivors, and the conversation kept the discarded records.

**Cause.** `SeedPlanner` took any existing generation for a seeded one.

**Fix.** A create of the generation that the alias's chain awaits gets `NOT_SEEDED`. A seed with ranges gets `STREAM_CONFLICT` if a write has created its generation.

**Cost.** The create of a generation loads the alias. The successor of a stream that is not the alias can still be created early.

**Tests.** `GenerationTest.successorCannotBeCreatedBeforeItsSeed` and `seedOfAWrittenGenerationIsRefused`.
