# A page read loses its stream during the pause of a node without a peer session

**Open.** An independent model-run test of the [TTL grace period](ttl-grace-period.md) showed it on real processes. No fix was tried.

**Trigger.** With about eight nodes or more, a `GET` waits in a paused node that has no connection to the leader, until the TTL has passed.

**Cause.** Only a node's peers observe its pause, and their reports omit it.

**Fix left to try.** Report a peer's pause too, with fast heartbeats on the nodes that observe it.

**Test.** An expected failure in `TtlOverloadTest`.
