# Leaders postpone the end of a TTL while a node is behind

Independent model-run tests lost streams under [page reads](page-read-waits-past-ttl.md) and [HTTP tails](ttl-under-gateway-overload.md) of an overloaded node.
By the code, a node whose request memory was full also refused renewals.

**Cause.** A request that restarts a TTL shares loops, queues and memory with the overload, and the leader expired the stream without knowing of it.
Each earlier fix exempted renewals from one queue.

**Fix.** A leader applies the end of a TTL only after a grace period, which is zero unless a node is behind.

- `RequestDelayProbe` measures each I/O loop's delay: its own lateness, its queue to the shard loop, the age of its oldest request at a leader, and the
  duration of a series of refused reads or renewals. The shard loop reads the probe, so a stalled I/O loop needs to do nothing.
- `TtlGracePeriod` is four times the delay above 150 ms, at most 30 s, and decreases in real time. Nodes send it to their peers, which forward it for up to six hops.
- A stalled shard loop cannot report. Its peers count its silence as a delay, until its session ends after 3 s. A node counts no more of its own pause.
- The leader only omits the maintenance operation, so logged entries apply as before. `DeadlineScanner` returns to the postponed rows.
- No node sees a Java client's send queue, so `QueuedReadRenewer` renews for each page read that has waited there for 250 ms.
- Renewals that the request memory would refuse use a reserve of 2 MiB per I/O loop.

**Rejected.** Pausing shard time would delay every fixed expiry permanently. Restarting the TTL instead of postponing its end would keep unread streams
for as long as an overload lasts.

**Cost.** One node's overload, pause or partition makes the TTLs of unread streams late too, by up to 30 s. The stream's other deadlines wait with it.
Each I/O loop with requests wakes itself and the shard loop ten times per second. [Later fixes](ttl-grace-period-regressions.md) reduced these costs.

**Limits.** A restart that is over 30 s late still loses the stream. A request in the kernel's accept queue is not measured.

**Tests.** `TtlOverloadTest`, `GracePeriodExchangeTest`, `SessionGuardTest.renewalsHaveABoundedReserveWhileTheRequestMemoryIsFull` and `refusedReadsCauseAGracePeriodThatEnds`.
On real processes with large batches, fsyncs of 80 ms and a TTL of 2 s, 24 of 24 streams under tails, long polls and page reads expired in one run before the fix.
None did in three runs after it, with reads of up to 6.5 s.

**Fixed** by [lazy expiry](../lazy-expiry.md), which replaces the mechanism above. The grace period and its probes are deleted. Test: `TtlOverloadTest`.
