# A copy with slow pages restarted forever

**Found by** a model-run review of the transfer's timeouts, and confirmed in the simulation of replication.

**Symptom.** With 70 s per page, on the receiver's disk or in the source's throttle, a rebuild of eight pages did not finish.
Neither did one over a link that needs 1.5 s per page.
All groups share the disks, the link and the throttle, so by arithmetic 100 concurrent copies reach 30 s per page at 3.3 MiB/s.

**Cause.** The source closed a snapshot after 30 s without a request, and the receiver gave up after 30 s without a reply. A source
[counts as failed](slow-peer-frames.md) during a frame of over 1 s, and the receiver then gave up after 1 s. The next attempt
started from the first page, with the same timeouts.

**Fix.** The receiver chooses all three timeouts. It doubles them, up to five times, after a transfer that timed out, or that failed after one step took
over half of the longer timeout. Waits for space do not count.

Three real processes ran behind proxies with at most 2 MB/s per connection, and one was emptied. Without the fix it started 187 snapshots of 48 MB of streams,
and was not ready after 120 s. With the fix it started 19, and was ready after 26 s (one run each).

**Cost.** The first attempts are still lost. A stalled receiver pins its source's snapshot for longer, which delays the deletion of compacted segments.

**Second fix.** A frame that took over 4 s ended its session, so a link below about 256 KiB/s delivered no page. A receiver now keeps the session of its source while bytes arrive.

**Limits.** By the timeouts, a page must still arrive within 30 s, which needs about 35 KiB/s.

**Test.** `RebuildTest`: `rebuildWithPagesSlowerThanTheInitialTimeoutFinishes` and `rebuildOverASlowLinkFinishes`.
