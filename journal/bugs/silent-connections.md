# Callers without a token could occupy all sockets

The manual listed this as a limit: a connection counted only after its first bytes, and could stay silent for 30 s. One that sent requests
without a token kept its share of `--max-connections` indefinitely.

**Cause.** The limits on sockets and connections served callers in arrival order, whether or not they had a token.

**Fix.** From its accept until a valid token, a connection is in a separate pool of `ConnectionBudget`, which closes its oldest member when
it is full. At the limit on sockets or connections, a new connection replaces the oldest such member that is over 1 s old. Refusing the
newest or pausing the accept loop would let a few thousand silent sockets keep out every client and peer.

**Cost.** A reconnect storm that exceeds the pool and [the pauses of the accepts](handshake-bursts.md) loses its oldest handshakes, which retry. By arithmetic, a heap of 512 MiB holds 8,192
connections that have sent at most 2 KiB, or about 1,600 TLS handshakes. [Upload bursts](upload-bursts.md) has the case of connections with bodies. A caller that replaces all free sockets every second still gets others refused.

**Tests.** `SocketLimitTest.silentSocketsYieldToNewConnections`, `ConnectionLifetimeTest.connectionsWithoutATokenYieldTheirPermits`,
`ConnectionBudgetTest`.
