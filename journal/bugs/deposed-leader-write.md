# A deposed leader logs a superseded write

**Found by** a model-run comparison of the guarantees with the replication protocol.

**Symptom.** A leader is paused or cut off, and its successor acknowledges the `open` of a higher epoch. The old leader then
writes a record of the fenced attempt to its log. The entry never commits, no reader sees it, and the writer gets `FENCED`. The bytes stay on that disk
until the log segment is released.

**The unavoidable case.** A leader's decision to write and the write itself are two steps, and its process or its disk can pause between
them for any time. The other replicas cannot tell that pause from a dead machine. They must then acknowledge the higher `open` without that
node, or a shard would stop whenever one machine fails. The node resumes with the write already decided, and no message can reach it first.
A lease or a confirmation round only moves the check, which still precedes the write.

The two histories are equal for that node up to its write. It has checked the append, with whatever confirmation the system requires, and its next instruction submits the block.

| | History A | History B |
| --- | --- | --- |
| Between those two | Nothing happens | The node pauses, and the others elect a leader and acknowledge the higher `open` |
| The block must | reach the disk, or the append could never be durable | not reach it |

The other replicas cannot tell B from the node's death, after which they must continue. Writing only committed records moves the problem: a record counts as committed once a majority
has written it. Only a disk that the others can fence separates A from B, and a local one is not. What holds is that such a record never commits and is never read.

**Wrong guess.** That argument was first taken to cover the whole bug. An independent model-run review found that it holds only for an append that
arrived before the higher `open` was acknowledged, and so is concurrent with it. A check after the append's arrival excludes all later ones.

| Option | Result |
| --- | --- |
| Confirm after a pause or a lost quorum | Built first, and removed. A cut-off leader logged what it received until it noticed |
| Confirm every batch | Not built: a round trip for every write |
| A lease during which voters grant no vote | Not built: every election after a closed connection would wait for it |
| A lease for which only the acknowledgements of fences wait | Chosen |

**Fix.** An append's sequence number is now its send time, so the answers that a leader already collects date its lease, with no new message. A proposal is logged
once a quorum has answered an append from at most 50 ms before the proposal. The comparison is with the proposal's time, not the present, so the rule also
makes progress when a round trip exceeds the lease. Each vote carries the rest of the voter's lease, and the successor withholds the acknowledgements of
fences for the longest one. It cannot tell which opens matter, because an open also fences epochs that have opened only on the old leader.

A new replica assumes a lease that it has just granted, which covers restarts and splits. A successor changes no voter during that time, because
two changes could leave no voter that knows of the lease.

**Cost.** One round trip without an fsync for a shard's first write after 50 ms without one. After a closed connection, opens are acknowledged
up to 56 ms later; elections, prepares and commits are not delayed. After a silence or a transfer nothing waits.

**Test.** `DeposedLeaderWriteTest` has a paused leader, a cut-off one and the unavoidable case. The cut-off case fails without the leader's check, and without
the successor's wait. `GroupChecker` compares every abandoned proposal with the later terms' waits, in all simulations of `replication`.
