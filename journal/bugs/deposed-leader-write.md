# A deposed leader logs a superseded write

**Found by** a model-run comparison of the guarantees with the replication protocol.

**Symptom.** A leader is paused with an append in its socket, and its successor acknowledges the `open` of a higher epoch. The old leader
resumes, and writes the record to its log. The entry never commits, no reader sees it, and the writer gets `FENCED`. The bytes stay on that disk
until the log segment is released.

**Why no full fix exists.** A leader's decision to write and the write itself are two steps, and its process or its disk can pause between
them for any time. The other replicas cannot tell that pause from a dead machine. They must then acknowledge the higher `open` without that
node, or a shard would stop whenever one machine fails. The node resumes with the write already decided, and no message can reach it first.
A lease or a confirmation round only moves the check, which still precedes the write. A second model-run reading agrees.

The two histories are equal for that node up to its write. It has checked the append, with whatever confirmation the system requires, and its next instruction submits the block.

| | History A | History B |
| --- | --- | --- |
| Between those two | Nothing happens | The node pauses, and the others elect a leader and acknowledge the higher `open` |
| The block must | reach the disk, or the append could never be durable | not reach it |

The other replicas cannot tell B from the node's death, after which they must continue. Writing only committed records moves the problem: a record counts as committed once a majority
has written it. Only a disk that the others can fence separates A from B, and a local one is not. What holds is that such a record never commits and is never read.

**Partial fix.** The argument covers only appends that the leader checked before the higher `open` was acknowledged. A leader that has paused
for over `failureTimeout`, or has found no responsive quorum, now holds its proposals until a quorum confirms it. A deposed one discards them.

**Cost.** One more round trip for a group's first write after such an event, and after its node was idle, because idle ticks look like pauses.

**Not covered.** A leader that is cut off without a pause logs what it receives until it notices, and so does one that was deposed after a
closed connection. Only a confirmation of every batch covers those. It was rejected, because it adds a round trip to every write,
and the bytes would still reach the disk whenever a pause follows the check.

**Test.** `DeposedLeaderWriteTest`. A pause before the check is a plain test, and a disk that stalls after it is the expected failure.
Both run in the simulation. On real processes, HTTP appends to a resumed node got 503 and reached no disk, with and without the fix.

**Check.** An independent model-run review found that the argument holds only for an append that arrived before the higher `open` was acknowledged. That append is concurrent with the `open`,
like a record that was staged before the fence, and the expected failure shows only that case.

An append that arrives afterwards is the one that the guarantee is about, and a better design exists. If a leader checks its leadership after the append's arrival, that check fails, and a later pause is irrelevant.
`Leadership.propose` confirms only after a pause or a lost quorum. A confirmation of every batch costs a round trip. A leader lease costs none: a leader logs only while a quorum has answered within the lease,
and a voter grants no vote until it has passed. It delays the election after a closed connection by the lease. So the issue stays open for a leader that is cut off, and needs a test of its own.
The guarantee said that such records reach no disk, and now says which disks they can reach.
