# A node that resumed from a memory image voted without recovering

A model-run review found this by reasoning: recovery ran only at a start. `MemoryRollbackTest` confirmed that one such node loses
commits, by electing a lagging peer.

**Fix.** `RollbackDetector` keeps each peer's boot id and the frame counts in its latest frame. A handshake with lower counts or an ended
boot opens a session in which that peer's messages are dropped, and which tells it to recover. A delayed handshake looks the same, but
its sender has closed the connection and gets no notice.

**What remains.** Let C be cut off, take an image of B, and let A and B commit. B then resumes from the image, A fails, and C returns.
B and C hold exactly the state of a run in which B only paused and nothing committed, and from which the shard
[must continue](../../docs/recovery.md#when-a-group-waits). No rule on those two nodes separates the runs.

**A second model-run reading** agrees that no rule within the cluster fixes this fully. It corrected two points.

- C's suspension after 10 s protects only the images taken after it. An earlier image lacks the suspension, and loses all writes since,
  however long the partition lasts. The test now shows both lengths. C could recover after 10 s without any peer, which would cover the
  long one. That was rejected: a network outage that one node does not survive would then stop the shard until a forced recovery.
- The argument assumes that B sees nothing outside its image. A hypervisor that announces a restore would separate the runs. That was not built.

**Cost.** Two variable-length integers in each peer frame.

**Test.** `MemoryRollbackTest`. It rebuilds the visible state of an image in the simulation; no virtual machine was restored.

**Check.** An independent model-run review found no rule that separates the runs. Recovering after every pause would make B wait for the dead A in the harmless run. A hypervisor's generation id
is not read. It would help only on machines that have one, and only if it were read before each vote and acknowledgement. The limit is in the [fault model](../../docs/guarantees.md#other-limits).
