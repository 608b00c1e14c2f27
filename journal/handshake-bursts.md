# A burst of new connections evicted its own handshakes

**Found by** an independent model-run review of the fix for [upload bursts](upload-bursts.md). Release 0.2.0 had no such limit.

**Symptom.** Five processes each opened 1,000 TLS connections to a node with a heap of 512 MiB, and sent a request right after each handshake.
In two runs, 64 and 3,269 got no answer.

**Cause.** The port accepted more connections than the pool for those without a token holds, and the pool closed its oldest.

**Fix.** `AcceptThrottle` pauses the accepts before that. Only authentications extend the pauses beyond 5 s, because
[silent connections](silent-connections.md) could otherwise keep every client out. Two runs with 5,000 connections and one with 8,000 lost none.

**Cost.** New connections of peers and health checks wait in the same backlog: `/healthz` took up to 4.9 s in those runs, against 3.6 s before.
With this heap and TLS, 1,433 silent sockets can delay new connections by 5 s once per 65 s, or repeatedly while 100 others authenticate per second.

**Still open.** A burst that sends no token for 5 s cannot be told from silent connections, and keeps only the 1,638 that fit. One process that opened
5,000 connections on a loaded machine needed 7 s for its first handshake, and lost the rest. Such a burst also disables the pauses for a minute.

**Tests.** `AcceptThrottleTest`. `RequestMemoryTest.burstOfHandshakesAboveThePoolLosesNone` is the expected failure.
