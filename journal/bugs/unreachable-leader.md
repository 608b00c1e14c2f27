# A client that reached only followers was not served

**Found by** the simulation's [wait bound](../wait-bound.md), which then excluded the case.

**Symptom.** While only the link between a client and a leader was cut, its requests and tails waited until the link healed.

**Cause.** The leader kept its majority, so no election moved the client. Relays served only attempts, and only to save connections.

**Fix.** Nodes could already relay any request and serve a subscription as followers, so the protocol is unchanged. `Topology` now routes a
shard through a follower while its leader is unreachable. It skips followers that report no leader, because in a real outage a relay's timeout
would fail plain appends that can still wait. A relay's own channel never does this, so no request loops. A push does not prove that the
outbound direction works, so a connection also counts as stalled after 1.5 s without any reply.

**Cost.** A leader whose I/O loop answers no ping for 1.5 s gets its unanswered requests again through a follower, except for
[those that cannot be resent](follower-switch-deadline.md).

**Tests.** `UnreachableLeaderTest`, and every simulation seed, whose wait bound has no exception any more.
