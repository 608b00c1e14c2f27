# A deposed leader logs a superseded write

**Found by** a model-run comparison of the guarantees with the replication protocol.

**Symptom.** A leader is paused with an append in its socket, and its successor acknowledges the `open` of a higher epoch. The old leader
resumes, and writes the record to its log. The entry never commits, no reader sees it, and the writer gets `FENCED`. The bytes stay on that disk
until the log segment is released.

**Why no fix exists.** A leader's decision to write and the write itself are two steps, and its process or its disk can pause between
them for any time. The other replicas cannot tell that pause from a dead machine. They must then acknowledge the higher `open` without that
node, or a shard would stop whenever one machine fails. The node resumes with the write already decided, and no message can reach it first.
A lease or a confirmation round only moves the check, which still precedes the write.

**What could be narrowed.** The argument covers appends that the leader checked before the higher `open` was acknowledged. In the test, it
checks the append later. That order needs no second round trip in every write: before it logs a batch, a leader could compare its monotonic
clock with its last contact with a quorum, and confirm its leadership only if that contact is older than `failureTimeout`. This would cover
every long pause before the check, but not an election after a closed connection, which only a confirmation of each batch covers.
Overwriting a truncated entry would limit how long its bytes stay. None of these is implemented or measured. The bytes would still reach the
disk whenever the pause falls after the check.

**Test.** `DeposedLeaderWriteTest`, as an expected failure. It also checks that the write is refused and reaches no other disk. It shows the
order that could be narrowed; no test stalls the leader's disk after the check.
