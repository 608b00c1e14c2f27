# A short TTL can pass while a page read waits in an overloaded node

**Open.** An independent model-run test of the [renewals under overload](ttl-under-gateway-overload.md) showed it on real processes. Release 0.2.0 has it too.
No fix was tried.

**Trigger.** 600 connections send large batches, each fsync takes 80 ms, and the TTL is 2 s. All 8 streams that were read with `GET` expired, in 3 of 3 runs.

**Cause.** By the code, only `RenewTtl` bypasses the send queue of `NodeConnection`, and reads waited there for up to 4.9 s.

**Fix left to try.** Send a renewal ahead of a read that has to queue.

**Test.** An expected failure in `ChannelRequestTest`.
