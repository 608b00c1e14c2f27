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
  with it, or before it learns of its removal. A dead learner therefore delays a voter's restart.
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

Restoring a virtual machine's memory bypasses the start, and is not covered.
