# Damage to a salvaged log's last block looked like a torn tail

An independent model-run test salvaged a log of 6 MB, and damaged its last block before the next start. The only replica became ready without
1.75 MB of acknowledged records.

**Cause.** `OfflineLogWriter` wrote no [`wal.end`](log-end.md).

**Fix.** It writes that file after its last block.

**Cost.** Two syncs per salvage.

**Test.** `LogDamageTest.damagedLastBlockOfASalvagedLogIsCorruption`.
