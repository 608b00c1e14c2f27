# A conversation omitted a deleted generation's survivors

An independent model-run test found it on real processes.

**Symptom.** After the delete of a superseded generation, new readers got `omitted` although its fork had copies.

**Cause.** A segment refers only to the generation that first committed its records.

**Fix.** `ConversationReader` follows the tombstone to the first existing fork, and finds the copies by their conversation offsets (`ForkCopies`). The tombstone stays as long as that fork.

**Cost.** Each page with such a segment lists all commits of the fork. Generations of another media type are still omitted, because a reader decodes a conversation with one type.

**Tests.** `GenerationTest.conversationReadsADeletedGenerationFromItsFork`, and `NameModel` in the simulation.
