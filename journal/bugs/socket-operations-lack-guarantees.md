# The WebSocket lacked three guarantees of HTTP

**Found by** an independent model-run test.

**Symptom.** An append within the TTL expired its stream. A command applied after its 503. A graceful stop failed appends.

**Cause.** The transcoder used the relay, whose clients must wait out unanswered copies and resend, and did neither. A held append got new options.

**Fix.** The socket's session sends through the channel of the HTTP requests, with the issue time and the deadline of the message. The direct path for local appends is gone. A stop ignores further messages and answers the accepted ones, for up to a request timeout.

**Cost.** The direct path had saved about 1.3 µs per append, and the relay had lingered for 3 ms.
Saltgrove over the WebSocket at scale 0.02 took 3.12, 2.71 and 2.41 cores, alternating with 2.94 and 2.37 for 0.4.0. The host was overloaded, only the last run was valid, and none had a violation.
An isolated node now answers after 5 s instead of 0.5 s, so it stops its keep-alives, and a client leaves after 1.5 s.

**Tests.** `SocketCommandTest`, `OperationSocketTest`.
