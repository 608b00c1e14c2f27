# One failed link between two voters

## Problem

With the link between a leader and one follower cut, the group keeps committing, so nothing failed over. The readers on that
follower waited 2.5 s for a cut of 1.7 s, and a longer cut ended their tails. All times here are simulated, from `BoundedWaitTest`.

## Decision

The cut-off follower already sends pre-votes to the third voter. That voter reports them to the leader, which sends a keepalive and
hands over if it stays unanswered for the failure timeout. The longest wait of a tail fell to 0.35 to 0.5 s, and appends took
at most 6 ms.

A voter reports only a peer that has been alive for 2.3 s. Otherwise the end of a partition, whose links return at different
times, would move leaders for nothing.

## What failed

When only the direction from the leader failed, the former leader still heard the follower. It took the group back three times,
and a tail waited 1.06 s. A fixed backoff of 6 s did not end that. Nor did waiting while the follower counted as alive, because the request
then came in the 150 ms before the first report of the follower as unreachable. A node now requests nothing until that peer has been alive
for 6 s or unreachable for 3 s.

## Not covered

A reader's node that holds no replica of the shard sends no pre-votes, so its failed link moves no leader.
