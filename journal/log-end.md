# Damage to the last log blocks looked like a torn tail

A model-run audit of the promises recorded that a log could lose the acknowledged blocks of its last 50 ms before a crash without
any error.

**Cause.** `wal.end` was written on a timer. The reason given, the cost of a second fsync, applies only to a power loss: the page cache
survives a crash of the process.

**Fix.** The log's thread writes `wal.end` after each fsync, before the block is reported durable.

**Cost.** One buffered write of 20 bytes per fsync, not measured. After a power loss the file may still be old. A second fsync per commit
would close that unless the device loses both writes, and was not tried.

**Test.** `LogDamageTest`, which expects the failure after a power loss.
