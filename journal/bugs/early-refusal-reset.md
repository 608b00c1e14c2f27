# An early refusal reached the client as a connection reset

An independent model-run test with ordinary HTTP clients sent 17 MiB with `Connection: close`, and got a reset instead of 413. A 401 for an
expired token took the same path.

**Cause.** The node closed the socket while the body was still arriving, so the kernel reset the connection.

**Fix.** After an early refusal, `LingeringClose` shuts down the output and discards input until the client closes or sends nothing for 2 s.
The request timeout of 75 s bounds that. The 503 at the limits on connections still closes at once, because its purpose is to free the socket.

**Test.** `ConnectionLifetimeTest.clientThatSendsItsWholeBodyBeforeItReadsGetsAnEarlyRefusal`, with and without TLS.
