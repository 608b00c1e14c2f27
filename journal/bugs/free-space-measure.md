# Free space ignored the store's volume and large batches

An independent model-run test of the core noted two gaps by reading. Free space was measured only in the data directory, although `store/` may be a mount
point. The reserve of 1 GiB was also fixed, although the unwritten changes that follow `STORAGE_FULL` grow with the memory budget.

**Fix.** The node uses the lower of the two file systems' free space, and subtracts the unwritten changes above a quarter of the reserve.

**Cost.** A node with a large budget counts as full earlier, by the uncompressed size of those changes.

**Test.** `UnwrittenChangesTest`: `fullFileSystemOfTheStoreCountsAsAFullDisk` and `unwrittenChangesAboveTheirReserveCountAsUsedDiskSpace`.
