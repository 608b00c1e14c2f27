# One shard's catch-up blocked every shard

An independent model-run test of the [catch-up quota](catch-up-space.md) left one disk 200 MiB, let its node miss 30 MB of one stream,
and killed a second node. None of 24 streams could be read or deleted. Release 0.2.0 served them all.

**Cause.** The quota is one counter per node. Once one shard had used it, the node ignored the appends and heartbeats of every group.

**Fix.** Beyond the quota, a replica still takes heartbeats and appends that reach the leader's commit index, up to a second 16 MiB
for the node. Only a replica that has refused entries ignores its leader.

**Cost.** A critical disk can receive 32 MiB instead of 16.

**Limits.** The lagging shard itself still waits, even if its backlog would fit. The follower does not know the backlog's size. Sending
that size with the append was not tried. The log copy of a recovery gets no reserve.

**Replaced** by [reservations of whole backlogs](shared-catch-up-quota.md), which also work for the lagging shard.
