# A new log segment counted as a disk stall

Found by an independent model-run test on real processes.

**Trigger.** Each sync takes over half of `diskStallTimeout`, and the log starts a segment. At 600 ms, one run had four elections and no
failed append. Release 0.2.0 has the bug too.

**Cause.** `BlockWriter.writeBlock` syncs the block and then the directory, within one interval of the [stall timer](sync-stall-timeout.md).

**Fix.** `BlockWriter` restarts the timer after each sync.

**Cost.** A segment's first commit can take three times the timeout before the leader reacts.

**Test.** `SyncDelayTest.syncDelayCoversOneSyncOfANewSegment`. As an expected failure, it counted the directory's sync twice and checked only the
first two delays. It now checks all three syncs.
