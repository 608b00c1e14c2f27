# A reader that waited for its stream could skip records

An independent model-run test of the core opened `/v1/events` before the stream existed, and resumed with that id after a trim. It got
the retained records instead of 410. By reading, the same reader also missed a whole incarnation that was created and deleted meanwhile, and a
new reader could attach to an already deleted incarnation that a lagging subscription still showed. Java readers shared the code.

**Cause.** The position of a waiting reader was `(0, 0)`, which also means the earliest retained record of any incarnation.

**Fix.** A resumed or started cursor takes that position as exactly offset 0. It also holds the name's last deleted incarnation, which
`Response.Absent` reports and the event id carries. Before it attaches to a stream, it sends that value in `Query.DescribeAwaited`, which the shard
refuses if the name has had a later delete. A live stream's row therefore keeps the incarnation that it replaced.

**Cost.** One more query after each resubscription while a reader waits. A connected reader [needs none](awaited-stream-first-records.md) when its stream is created.
The event id and the client protocol have version 2, and nodes still accept version 1 of both.

**Limit.** A missed incarnation is unknown once its tombstone is purged, and to an id of version 1. The shard's purged incarnation
cannot replace the tombstone, because any other name raises it.

**Tests.** `AbsentStreamTest`, the two `idOfAnAbsentStream` cases of `EventsEndpointTest`, and `StreamLifecycleTest.streamRowKeepsTheIncarnationThatItReplaced`.
