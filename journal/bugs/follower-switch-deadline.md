# A switch to a follower failed plain appends

**Found by** an independent model-run test of the recent fixes.

**Symptom.** A client with a reader's backlog on a slow downlink got `UNAVAILABLE` for a plain append after 2 s, although nothing had
failed.

**Cause.** The acknowledgement queued behind pushes, so the client moved to a follower. It treated that like a change of leader, which
leaves a request that cannot be resent 500 ms, and resends a create, whose result is then ambiguous.

**Fix.** Such a request keeps its deadline and its connection, in both directions of a switch. It gives up if the node is deposed, or the
connection closes or is silent for 3 s. Waiting for the close after 4 s of silence would exceed the [wait bound](../wait-bound.md).

**Cost.** After a real cut, that request and the later commands of its stream wait for 3 s instead of 2 s, and until the deadline if pushes
still arrive.

**Test.** `FollowerSwitchTest`.
