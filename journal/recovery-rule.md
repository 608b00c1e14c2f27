# Whom a restarting replica must ask

## Problem

A replica with an old or empty disk has forgotten votes and acknowledgements, and cannot detect that. Asking
the other members on every start is safe but costs availability, so the question is how few it can ask.

## Options

Each variant ran the 600 random fault simulations of 300 seeds. A failure is a safety violation or a group
that does not resume.

| Variant | Failed simulations |
| --- | --- |
| Trust any disk that holds state, as plain Raft does | 379 |
| Wait for half of the other members | 28 |
| Ask all, but do not copy the best log | 40 |
| Ask all, and copy | 0 |

## Cases settled by argument

The simulation did not find these. They came from reasoning about the protocol.

- **Five voters ask all four others.** The one left out may be a candidate that holds the forgotten vote.
- **Learners, and voters whose removal is uncommitted, are asked too.** The first version asked only the voters
  of the latest membership. But a node may campaign under a promotion that only the forgetful replica shared
  with it, or before it learns of its removal. See below for the exception.
- **That rule would make a cold start wait for a dead node that was removed long ago,** because a restarted
  replica knows only its checkpoint to be committed. So a committed membership change triggers a checkpoint,
  and probe replies carry the commit index.
- **A new learner needs only a majority of an odd number of voters.** Otherwise a dead voter could never be
  replaced.
- **A split's child skips recovery** only if the split entry lies above the parent's log end at the parent's
  recovery. Always recovering would block the child whenever one voter is down.
- **The state can be ahead of the log,** because entries are applied before the local fsync. The commit index
  therefore restarts at the checkpoint, and a conflict at or below the applied index discards the replica. The
  same check repairs a replica that returns after a forced recovery.
- **Former members can lose their tombstones.** An old disk then hears only "no such group", and would vote
  with its old log. A replica that recovered on such answers recovers again when a node outside its membership
  sends it a Raft message.
- **Messages of earlier boots** need no nonce of their own. A connection carries messages only after a handshake,
  a new session ends the old one, and a leader forgets a follower's acknowledgements when the session changes.

## Not waiting for a dead learner

A learner that died during a move kept every restarted voter out of its group. Worse, a replica asked each member only
once, so it kept waiting after the group had removed the dead one. It now repeats all probes.

| Option | Result |
| --- | --- |
| Never ask learners | Unsafe. Leader B sends a promotion to L alone, votes for L and loses its disk. L and A can then both win the same term |
| Adopt the highest term plus one | Unsafe. L may already lead, and count an acknowledgement that B has forgotten |
| Campaign only after the own promotion is known to be committed | Can stall a group whose only complete log is the new voter's |
| Skip learners if another node leads the highest term, and a majority without this node holds an entry of that term | Chosen |

That leader would know of a promotion in its own term, and that majority refuses any log that ends in an earlier term.
The leader must still be running, because it sends entries before its own fsync. A cold start therefore still waits.

## Why the simulation missed "no term adoption"

Two other rules nearly hide the bug. Copying a log adopts the term of its last entry, and a new session discards the votes
in flight on the old one. What remains needs four things at once: a candidate has counted the vote but waits for its own
fsync, the voter loses its disk, the old leader has not noticed the election, and the candidate is cut off right after it
answers the probe. `OldDiskTest` arranges exactly that, and loses an acknowledged commit without term adoption.

## Not waiting for a dead voter

See [voter suspension](voter-suspension.md).

## Not covered

Restoring a virtual machine's memory bypasses the start, and is not covered.
