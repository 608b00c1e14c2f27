# A restart reset the limit on undecided attempts

An independent model-run test of the core filled one stream to the [resident limit](attempt-memory.md), restarted the node, and repeated that with 12 streams.
The tenth description then ended the node with `OutOfMemoryError`.

**Cause.** The limit counted only loaded streams, and a resident stream could never be evicted. Data that 0.2.0 wrote without the limit had the same effect.

**Fix.** The scan that counts a shard's stored attempts also sums them by stream, and the limit includes the streams that are not loaded. Above 70% of the
budget, idle resident streams are evicted. A load that finds a stream to be resident stops, and repeats through a queue that runs one load
at a time and waits for eviction. Added resident attempts count as unwritten changes, so a replay writes and evicts them.

**Cost.** The first 256 KiB of a resident stream are read twice. Above 70%, a load waits up to 1 s.

**Limits.** One stream that 0.2.0 filled beyond the heap still needs a larger heap, because a stream is loaded with all its attempts. So do several
such streams whose opens alternate in the replayed log.

**Test.** `AttemptMemoryLimitTest`: `limitCountsStreamsThatAreNotLoadedAfterARestart`, `storeAboveTheLimitServesConcurrentRequestsWithinTheBudget`
and `logAboveTheLimitIsReplayedWithinTheBudget`.
