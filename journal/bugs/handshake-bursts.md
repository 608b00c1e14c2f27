# A burst of new connections evicted its own handshakes

**Found by** an independent model-run review of the fix for [upload bursts](upload-bursts.md). Release 0.2.0 had no such limit.

**Symptom.** Five processes each opened 1,000 TLS connections to a node with a heap of 512 MiB, and sent a request right after each handshake.
In two runs, 64 and 3,269 got no answer.

**Cause.** The port accepted more connections than the pool for those without a token holds, and the pool closed its oldest.

**Fix.** `AcceptThrottle` pauses the accepts before that. Only authentications extend the pauses beyond 5 s, because
[silent connections](silent-connections.md) could otherwise keep every client out. Two runs with 5,000 connections and one with 8,000 lost none.

**Cost.** New connections of peers and health checks wait in the same backlog: `/healthz` took up to 4.9 s in those runs, against 3.6 s before.
With this heap and TLS, 1,433 silent sockets can delay new connections by 5 s once per 65 s, or repeatedly while 100 others authenticate per second.

**Regressions of the fix.** An independent model-run test found the first and suspected the second.

- Connections that had got 401 still counted as handshakes, so 1,500 of them delayed `/healthz` by 5 s. A refused token now ends the handshake: 141 ms.
- Without TLS, a write waited in the backlog, where `PauseDetector` does not see it. Behind 7,300 silent sockets, 199 appends on closed connections had no effect,
  but one whose connection stayed open, as a proxy's can, applied after 5 s. Only a port with TLS now pauses, since its clients send no request before the accept.

A restarted node was ready after 2.7 s while both of its peers paused, and after 2.4 s without a pause. Two nodes that both pause were not measured.

**Still open.** A port without TLS keeps the connections without a token that fit, by arithmetic 8,192. A burst that sends no token for 5 s cannot be told from silent connections, and keeps only the 1,638 that fit. One process that opened
5,000 connections on a loaded machine needed 7 s for its first handshake, and lost the rest. Such a burst also disables the pauses for a minute.

**Tests.** `AcceptThrottleTest`. `RequestMemoryTest.burstOfHandshakesAboveThePoolLosesNone` is the expected failure.
