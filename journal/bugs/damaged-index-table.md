# One damaged table file of the index lost a whole store

An independent model-run test flipped a bit in the newest table file of two indexes, and emptied the third disk. The rebuild reported every shard as empty, although two nodes had all the records.

**Cause.** A salvage discarded a store after any corruption of its index, and the logs no longer had their first entries.

**Fix.** `IndexRollback` drops the damaged file and all later flushes from the salvage's copy. The logs continue from that earlier state. RocksDB's best-efforts recovery
can leave the two tables at different flushes after a restart, so the result is checked by sequence and file numbers.

**Open.** A file that a compaction wrote has no earlier state, and such files hold most of a large index. Record files have no stream rows, and do not show which of their rows are deleted, so they cannot replace it.

**Test.** `IndexRollbackTest`. `SalvageTest.damagedTableFileOfTheIndexCostsNoStream`, whose second case is expected to fail.
