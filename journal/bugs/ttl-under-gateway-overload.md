# Streams expired under the HTTP tails of an overloaded gateway

An independent model-run test of request histories tailed 12 streams with a TTL of 2 s, while 600 connections sent batches of 1,000 operations to the same
node. All 12 expired, and no tail reported a failure. 0.2.0 does the same.

**Causes,** from a trace of each renewal on real processes:

1. A renewal waited up to 5.4 s in `NodeConnection`'s send queue, behind a full window. A TTL of 5 s also lost 12 of 12 streams.
2. The renewal timer ran up to 1.15 s late, because one poll parsed and started the batches of all ready sockets. The longest collector pause was 0.25 s.

No renewal was refused for overload in the two traces with a TTL of 2 s.

**Fix.**

1. Renewals bypass the send queue and the window while fewer than 4,096 are unanswered on the connection. That also applies to Java clients and relays.
   Alone, it kept all streams with a TTL of 5 s, but only 4 of 12 with a TTL of 2 s.
2. `BatchPacer` starts batches above 16 KiB for 20 ms per poll, and queues the rest.

With both, all 12 streams remained in 3 of 3 runs, and in one run with the tails on another node.

**Cost.** Under overload, a large batch can wait 5 s before it starts, and then gets 429 as a whole, including its commits and aborts.

**Other requests** are not paced, so enough of them in one poll still delay a renewal by half a short TTL. An independent model-run test lost
such streams in 6 of 9 runs. Pacing every request in `HttpConnection` was tried, but health checks, commits and requests without an epoch would wait in its queue.
Leaders now [postpone the expiry](ttl-grace-period.md) instead.

**Tests.** `ChannelRequestTest.renewalsCompleteWhileTheSendWindowStaysFull` and `boundedNumberOfRenewalsBypassesAFullSendWindow`, `BatchPacerTest`,
and `TtlOverloadTest.tailedStreamsOutliveAStallOfTheirIoLoop`.
