# A node wrote erased records into its block copies again

An independent model-run test found it on real processes.

**Symptom.** On a disk with slow syncs, `wal.copy0` and `wal.copy1` had a deleted record long after the erasure deadline, although the erasure deletes both files.

**Cause.** The copy's buffer is reused, and each write is rounded up to the disk's block. The padding had the bytes of earlier, longer blocks.

**Fix.** The padding is zeroed, which copies at most one disk block more per sync. The log's own writer already did that.

**Tests.** `BlockCopyTest.copyOfASmallBlockHasNoBytesOfAnEarlierOne`.
