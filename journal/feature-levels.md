# Feature levels

## Problem

A release changed its formats when its process started, and peers had to have one protocol version. So every upgrade stopped the cluster, and a
rollback was a restore. `cluster status` could not say which release a node ran.

## Choice

The cluster has a level, and a release supports two. Until the finalization it writes only the lower one's formats.

- **The level is a record of the cluster map whose value is its version.** It merges like the others, and survives a rebuild of the controller or a restore without a rule of its own.
- **A finalization has two phases.** The controller commits the next level as a target, every member stores that, and only then it becomes the level.
  With one phase, a node that was rolled back just after its ping would start, and get entries that it cannot apply.
- **A shard follows through its log.** The map reaches nodes at different times, so no rule of the state machine reads it. The leader logs the level, and refuses a command above it.
- **Peers exchange their ranges of levels,** and have no second negotiated version: a message is gated on the cluster's level, which every member supports.
  Clients are no members, so their handshake negotiates a version.
- **A map without the record is at level 2.** Such a cluster comes from 0.3.0 or earlier and cannot roll back, so a finalization would only be a step to forget.

Rejected: each node's range in its record. A node could be rolled back while its record still showed the new range, so a finalization has to ask the nodes anyway.
The cost is that the status shows ranges only for the 64 nodes that it pings.

## Testing without an older release

No released binary has levels. The old release of `RollingUpgradeTest` is therefore this one with `--max-feature-level 1`, which halts at an entry or a shard row of level 2.
That tests the mechanism and the gated formats: the level in the log and the shard row, and the rollback of a savepoint. It cannot find a format change that nobody gated, so the next release should run the test with the binary of 0.4.0.

## What the test found

We expected graceful stops to lose requests, but a transfer already waits until the log has committed. The failures that we traced came from
[starved leaders](cpu-starvation.md), which resigned with entries in flight while another node's JVM started.

The test still failed on a very busy host. We blamed a timeout of that resignation, but `HandoverTest` with a slow disk failed identically without it. The cause was in the client:
a plain append on a deposed leader gets 500 ms for its response, and kept that shortened deadline when it was resent to the successor.

We also let a stopping leader wait for its commits instead of aborting a late transfer. Without that, 30 seeds with a disk latency of 800 ms failed no request either, so it was removed.

## Testing against the released binary

`--max-feature-level` stood in for the old release while none had levels. It cannot find a format change that nobody gated, because both sides
have that change. `RollingUpgradeTest` now lets the real 0.4.0 found the cluster, with a backup and tiering, and after each restart writes savepoints, a fork, a conversation,
a plain producer, a trim and a delete, and reads all earlier ones through every node. The jar is built from the git history in 54 s, and cached.

Level 3 keeps level 1 supported, because a cluster that 0.4.0 founded with `--max-feature-level 1` must still open. One finalization passes through each level.
