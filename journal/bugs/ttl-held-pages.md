# Pages that waited for a TTL renewal

An independent model-run review of [the renewal by reads](ttl-renewal-by-reads.md) found two regressions.

| Trigger | Symptom |
| --- | --- |
| 3,000 clients each `GET` 1 MB of a stream with a TTL, with a heap of 512 MiB | `OutOfMemoryError` |
| Two Java readers on a link where a page takes longer than `requestTimeout` | Neither ever got its page |

**Cause.** The channel held each page until a later `RenewTtl` was answered. No budget counted held pages. On a slow link, that response
waited behind the other reader's page and timed out, and its refusal replaced the page.

**Fix.** The leader commits the renewal before it reads the store, so a waiting read holds no records and needs no second response.
A follower leaves such a read to the leader. Descriptions and the remaining `RenewTtl` requests outlast the timeout while a frame arrives, as pages do.

A renewal by the client before each read was rejected: the client does not know whether the stream has a TTL, so every read would pay a round trip.

**Cost.** Followers serve no pages of a stream with a TTL, so those pages cross one more link. [Live reads](ttl-live-read.md) are exempt.

**Tests.** `LeaderTest.onlyAValidReadRestartsTheTtl`, `FollowerReadsTest.readOfAStreamWithATtlIsLeftToTheLeader`, and two cases of `SlowLinkTest`.
