# What a connection retained was outside every budget

An independent model-run test of the limits made a node with a heap of 512 MiB exit with `OutOfMemoryError` in two ways: 1,500 unfinished
request heads of 6,000 fields each, without a token; and binary connections with a read token that bound 16,384 handles with long names.
Reading the code showed more of the kind: long request lines and the decoder's buffer for them, query parameters, pipelined requests,
uploads that wait for a reservation, incomplete frames, subscriptions, the cursors of `/v1/events` and their entries per undecided attempt,
the operations of a batch, and the `concurrentTasks` of a binary `open`.

**Cause.** Each had a limit per connection, in bytes on the wire or in items, and none had a total. An unfinished request line without
a token also reserved 309 KiB of the pool for bodies.

**Fix.** `ConnectionBudget` gives each accepted socket a `MemoryAccount`, which is charged with estimated sizes. A full pool closes a much
larger holder or refuses the one that asks, so one caller cannot keep the others out. A request has at most 256 fields and 1,124
parameters. `RequestDecoder` decodes one request ahead. The binary decoder keeps one task more than the limit, and the payload budget counts
strings, lists and a minimum per request. Commits and aborts, and subscriptions that wait for the shard loop, had no total either; each
kind now has 32 MiB per I/O loop.

Waiting for memory, as large bodies do, was rejected: a handle or a tail holds its share indefinitely.

**Cost.** A lock shared by the node's loops whenever a connection crosses a multiple of 4 KiB; its effect on throughput was not measured.
By arithmetic, a heap of 512 MiB holds about 220,000 subscriptions or 320,000 handles with short names. There are no quotas per token, so
many small connections of one token can get a larger connection of another closed.

**Tests.** `ConnectionBudgetTest`, `RequestMemoryTest`, `SessionGuardTest`.
