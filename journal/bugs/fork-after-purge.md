# A fork notice omits the records of a purged incarnation

Open. One of 400 new simulation seeds found it, with a tombstone grace period of 338 ms.

**Symptom.** A generation was deleted, written again and forked. The notice discarded only records of the second incarnation.

**Cause.** `SeedPlanner` reads the conversation's rows only if `ForkChain.hasRemovedRecords` holds. After the purge of the tombstone, the new incarnation has no `deletedIncarnation`.
The first guess, that `keepTrimmedPrefix` kept the offsets, was wrong.

**Left to try.** Read the rows for every fork. That costs two passes over the conversation, so measure it first.

**Test.** `GenerationTest.forkDiscardsTheRecordsOfADeletedIncarnation` is an expected failure after a purge.
