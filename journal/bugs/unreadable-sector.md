# One unreadable sector stopped a node after every start

An independent model-run test of the storage made one offset of a record segment return `EIO`. The node became ready after each start,
and exited at the next read of that stream.

**Cause.** Only invalid content left a marker for the next start. An I/O error left none, in segments and in RocksDB, and one in the
log or in a small file failed the start itself. The salvage could not copy such a file either.

**Fix.** A read is tried twice. A failure in the store leaves the marker `UNREADABLE`, and the next start reads the marked files again:
only a repeated error is corruption, so a transient fault on all nodes discards nothing. An unreadable log is corrupt, and never a torn
tail. The salvage and the readers of small files get zeros for an unreadable block, which their checksums confine.

**Cost.** After any RocksDB I/O error, including a full disk, the next start reads the whole index once.

**Test.** `SegmentDamageTest`, and `WriteAheadLogTest.unreadableSectorIsCorruptionAndCostsTheSalvageOnlyItsRange`. No test in the
repository makes RocksDB's own reads fail.
