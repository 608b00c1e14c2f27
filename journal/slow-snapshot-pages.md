# A copy with slow pages restarted forever

**Found by** a model-run review of the transfer's timeouts, and confirmed in the simulation of replication. It was not run on real processes.

**Symptom.** With 70 s per page, on the receiver's disk or in the source's throttle, a rebuild of eight pages did not finish.
All groups share the disks, the link and the throttle, so by arithmetic 100 concurrent copies reach 30 s per page at 3.3 MiB/s.

**Cause.** The source closed a snapshot after 30 s without a request, and the receiver gave up after 30 s without a reply. The next attempt
started from the first page, with the same timeouts.

**Fix.** The receiver chooses both timeouts. It doubles them, up to 16 minutes, after a failed transfer in which one step took over half of the
timeout. Waits for space and for an unreachable source do not count.

**Cost.** The first attempts are still lost. A stalled receiver pins its source's snapshot for longer, which delays the deletion of compacted segments.

**Limits.** A link that needs over 1 s per frame also [makes its sender count as failed](slow-peer-frames.md), and the wait for a failed source
is still 1 to 30 s. A copy over such a link was not tested.

**Test.** `RebuildTest.rebuildWithPagesSlowerThanTheInitialTimeoutFinishes`.
