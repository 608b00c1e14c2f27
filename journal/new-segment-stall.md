# A new log segment can count as a disk stall

Open. Found by an independent model-run test on real processes. No fix was attempted, for lack of time.

**Trigger.** Each sync takes over half of `diskStallTimeout`, and the log starts a segment. At 600 ms, one run had four elections and no
failed append. Release 0.2.0 has the bug too.

**Cause.** `BlockWriter.writeBlock` syncs the block and then the directory, within one interval of the [stall timer](sync-stall-timeout.md).

**Fix left to try.** Restart the timer before `Segment.publishFile`.

**Test.** `SyncDelayTest`, expected to fail.
