# Agreeing on a stream name

## Problem

A claim was atomic on one name, but two processes could claim different names. One saw the plain name taken and stalled. That stream was
deleted, and the other claimed the plain name. The same audit found three cases that need no stall. Each had a failing test in both languages.

| Case | Cause | Fix |
| --- | --- | --- |
| A lookup stalls during a delete | Nothing related the two claims | The protocol below |
| All streams of a running workflow's id are deleted | The worker's cache recreated the second name, while a reader claimed the first | Cache only the first name |
| The streams before a reset run's stream are deleted, as retention does | The search stopped at two unclaimed names | A later run reads eight |
| An ended root's stream is deleted | Its child recreated that stream | The child checks whether the root has ended |

## Options

Only the last was built.

| Option | Result |
| --- | --- |
| A deadline for the claim | A request can be delayed after any check |
| A second stream that records the decision | Doubles the streams, and an application would not know to delete it |
| After a delete, fence the second name by creating and deleting it | The first plan. A worker's `write` token cannot delete |
| The same with a closed stream as the fence | Leaves a stream behind for every execution that follows a delete |
| Claim tentatively, search again, revoke any rival, then confirm | Chosen |

Each of two claims exists before its second search starts, so at least one of those searches finds the other claim. It then adopts that claim
if it is confirmed, or revokes one of the two. Confirmation and revocation open the same epoch, so only one of them succeeds. Any process
finishes the claim of a dead one. The agreement uses no clock, and leaves an empty stream behind only after a real race.

## Cost

These are counts of requests; the latency was not measured. A new stream costs one more search and one more `open`. A search is two parallel
`describe` requests, or eight for a later run that has no confirmed claim. An execution that reuses an id searches at each attempt, and a child searches
once more at each attempt.

## What remains

Eight deleted names in a row still hid a later one. [Stream ownership](bugs/stream-ownership.md) fixes that, and removes the cache of names.
