# Unread small responses

This was a known issue with an expected failure. On a real node with a heap of 128 MiB, connections each pipelined 25 reads of a 12 KB
record and read nothing. The node ran out of direct memory and exited after about 1,500 of them.

**Cause.** `OutputBudget` exempts responses up to 16 KiB, and a connection queues them up to the channel's high water mark. Only
connections without a token were charged for that.

**Fix.** A response that the socket does not accept at once is charged to the [connection's account](connection-memory.md) until
its write completes. If the pool refuses the charge, the connection closes. The same node then served a read and a write after 3,000
such connections.

**Cost.** One promise per response, whose effect on throughput was not measured. Stalled connections can now fill the pool until the
request timeout or a smaller connection closes them. The 16 KiB of an event stream are still bounded only by `--max-connections`: a
stalled tail has no timeout, so charging it would get writes refused indefinitely.

**Tests.** `RequestMemoryTest`: `smallResponsesOfStalledClientsWithATokenAreBounded`, `smallResponsesAreChargedUntilTheSocketAcceptsThem`.

## Responses of 16 to 32 KiB

An independent model-run test of that fix pipelined `GET /v1/openapi.json` (30 KB) and read nothing. A node with a heap of 128 MiB
ran out of direct memory within 2,560 connections, with or without a token. The case without a token was a regression.

**Cause.** The account was charged only for bodies up to 16 KiB, and the hard limit of `OutputBudget` refuses only those above 32 KiB.
Between them, only the `PageScheduler` applied a limit, and other endpoints do not pass it.

**Fix.** A body above 16 KiB is also charged to the account if the connection has no token, or if the budget is above its hard limit.
The latter also schedules an eviction. Headers are charged for every size. Charging every body would close slow readers whose pages
the scheduler has admitted.

**Cost.** Such a body counts in both pools. Each response sums the lengths of its headers.

**Tests.** `RequestMemoryTest`: `responsesOfAnySize*` (1 to 200 KB), `responsesAboveTheHardLimitEvictStalledClients`.

**Event streams** with 16 to 32 KiB of unsent output had the same gap, and now also schedule that eviction
(`stalledTailsBelow32KibAreEvictedAboveTheHardLimit`). Counting their first 16 KiB as well was tried and dropped: blocked readers of one
shared event then exceeded the limit in `liveCommitToManyReadersStaysWithinTheLimit` and `stalledReadersShareAnExpandedEncoding`.
