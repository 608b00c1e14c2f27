# A fork notice omitted the records of a purged incarnation

One of 400 new simulation seeds found it, with a tombstone grace period of 338 ms.

**Symptom.** A generation was deleted, written again and forked. The notice discarded only records of the second incarnation.

**Cause.** `SeedPlanner` read the conversation's rows only if `ForkChain.hasRemovedRecords` held. After the purge of the tombstone, the new incarnation has no `deletedIncarnation`.
The first guess, that `keepTrimmedPrefix` kept the offsets, was wrong.

**Fix.** Every other fork lists the conversation's rows once, and looks for a segment of another incarnation.

**Rejected.** The full read for every fork. It takes one request for each earlier notice.

**Cost.** One listing of the conversation's rows for each fork.

**Tests.** `GenerationTest.forkDiscardsTheRecordsOfADeletedIncarnation` and `forkDiscardsTheRecordsOfAPurgedGeneration`.
