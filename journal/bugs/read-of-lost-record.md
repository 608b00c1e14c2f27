# A read of one irreparable record quarantined the whole store

An independent model-run test found it. With one replica, all shards of the node then waited for a rebuild.

**Cause.** Only a rebuild could replay the log, or mark a row as lost.

**Fix.** `LogRowRepairer` replays a complete log while the node runs. If that fails too, reads of the row get `STREAM_CONFLICT`. That verdict is only in memory: the damaged file stays,
and repairs continue until the row is trimmed or deleted.

**Open.** A copy of the shard still stops its source. Sending a marker would be irreversible, while the block may be only temporarily unreadable, or the receiver's quarantine may have the row.

**Test.** `DamagedDirectoryTest.recordWithoutAnIntactCopyCostsOnlyItsStream`, `NodeSupervisorTest.rowWithoutAnotherCopyIsRepairedFromACompleteLog`.
