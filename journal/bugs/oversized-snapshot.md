# A subscription snapshot above the frame limit

A model's reading of the code found that a provisional snapshot lists all visible attempts in one message. With 65,536 producers whose names
have 1,024 bytes, it exceeds the frame limit of 64 MiB. The client would close the connection, with all its other work, and subscribe again.

**Fix.** A node now ends only that subscription, with `LIMIT_EXCEEDED`, if the list exceeds 55 MiB. The committed view is unaffected, and so
is an HTTP reader on a node that has a replica.

Splitting the snapshot was rejected. A cursor takes an omitted attempt for a decided one, so the parts would have to be applied together, and the node
would have to buffer the stream's later changes until a slow client has read them all.

**Cost.** A list between 55 and 64 MiB is now refused too.

**Test.** `SessionGuardTest.snapshotAboveTheFrameLimitEndsOnlyItsSubscription`.
