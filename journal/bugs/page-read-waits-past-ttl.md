# A short TTL passed while a page read waited in an overloaded node

An independent model-run test of the [renewals under overload](ttl-under-gateway-overload.md) showed it on real processes. Release 0.2.0 has it too.

**Trigger.** 600 connections send large batches, each fsync takes 80 ms, and the TTL is 2 s. All 8 streams that were read with `GET` expired, in 3 of 3 runs.

**Cause.** By the code, only `RenewTtl` bypasses the send queue of `NodeConnection`, and reads waited there for up to 4.9 s.

**Fix.** The [grace period](ttl-grace-period.md) covers a node's send queue. A Java client renews the TTL for a read in its own.

**Tests.** `TtlOverloadTest.streamOutlivesTheSendQueueOfItsPageRead` and `ChannelRequestTest.readRestartsATtlWhileTheSendWindowStaysFull`.
