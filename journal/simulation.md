# Deterministic simulation of whole clusters

## Problem

A fault test on real processes takes seconds, explores one interleaving and cannot be repeated. The bugs that matter need
two or three faults within milliseconds of each other.

## Choices

The alternatives were rejected by reasoning, not built.

| Question | Choice | Rejected |
| --- | --- | --- |
| Network model | TCP: loss is a retransmission delay, and a reset drops a suffix | Dropping and duplicating single frames, which no connection of the product can do |
| Fault mix | A random subset per seed, with log-uniform durations and limits | All faults in every seed, which rarely repeats any one |
| Planted bugs | Bytecode patches in test scope | Flags in production classes |
| Replica comparison | Read each stopped store through a replica that leads alone | Comparing rows, whose chunk boundaries depend on each node's write timing |
| Logged exceptions | Fail the seed | Ignoring them, which hides what a library swallows |

## What it found

| Finding | Frequency | Cause |
| --- | --- | --- |
| A resumed reader skipped committed records | 11 of the first 19 seeds | A cancelled cursor still advanced its position when a page in flight arrived. |
| A swallowed `NullPointerException` in a MicroRaft leader | Once in the first 30 seeds | Not diagnosed: the built-in Raft core replaced the library |
| A stream stayed unverified | 1 in 98,000 | The simulated engine started a write after the close while its read-back was already running |
| Nodes never agreed on the cluster map | About 1 in 1,000 | A node kept a removed but running parent as its relay upstream, while the others avoided it, so the tree fell apart |
| A node crashed at start with overlapping replicas | 5 in 6,000 | An old log directory still marked the node as founding, so it recreated a deleted first shard over that shard's split child in the newer store |
| A shard never recovered | 1 in the first 6,000 | A learner restarted with an old store that lacked the shard, and a log that held it. It started no replica and ignored probes, so all voters waited for it. A node now answers from the stored log |
| The relay still split in two | 1 in 4,000 | Only one side's maps had the lowest node as down, so each side had its own root. A root now re-attaches at random |
| A false report that all nodes lack a record | 2 in 6,000 | The check expected a descriptor version that a crash had lost, although all nodes agreed on equal contents. It now compares contents with everything published, and versions between nodes |

With fixed placement, before the controller existed, 98,000 seeds (202 hours of virtual time) took 816 s on 8 threads.
The engine's error above was their only failure.

## Where the simulation itself was too weak

Few failures prove little, so bugs were planted.

- **Reads without confirmed leadership passed all 300 seeds.** The guess that a reader on its own host would reach a
  deposed leader was wrong, probably because its channel moves to the new leader first. Reading each node directly gave
  a violation in 8 of 300. The same change made a resumed process read its sockets in random order; the two were not
  measured separately. The 98,000 seeds above predate it.
- **Removing the recovery rule fails 194 of 300 seeds, but only 7 with a wrong answer.** The rest stall or hit an
  assertion. The test therefore counts violations only, and `OldDiskTest` scripts the data loss.
- **A recovering replica that does not adopt the highest term passes 300 seeds.** It needs a rollback in the middle of an
  election. `OldDiskTest` now [scripts it](recovery-rule.md).

At `ade65b3`, with fixed placement in all seeds, the planted bugs failed these numbers of seeds:

| Bug | Seeds of 300 with a violation | With any failure |
| --- | --- | --- |
| No fsync of the log | 31 | 72 |
| No fence check on `open` | 299 | 299 |
| `open` does not withdraw its predecessors | 293 | 293 |
| No recovery rule: a replica joins without hearing from its peers | 7 | 194 |
| Acknowledgement before the majority | 49 | 49 |
| Read without confirmed leadership | 8 | 8 |

## A removed node and the controller waited for each other

With splits, moves and membership changes, 18,000 seeds took 401 s on 8 threads. None gave a wrong answer, and one
stalled: seed 17735 at commit `a3eee41`.

The first diagnosis, that node 2 became `REMOVED` while still a voter, was wrong. In the trace its removal from both
groups commits at 2.160 s, and `REMOVED` follows at 2.207 s. The power fails at 2.251 s, before any checkpoint marker
covers the removal. The commit index restarts at the marker, so the replicas report the old membership and probe node 2.
That node had lost its disk, and only the controller could return a removed node's id.

| Option | Result |
| --- | --- |
| Set `REMOVED` only once no group has the node as a member | Already the rule |
| Also wait for every replica's checkpoint | Not built: an old disk undoes the checkpoint, and a dead replica would block removals |
| Do not probe nodes that are `REMOVED` in the map | Not built: the map may be old and the node a voter again, which is unsafe |
| Any node returns a removed address's id, and the joining node asks the controller to add it | Chosen |

The node stores the version of its `REMOVED` record with its identity, and repeats the request while the record has that
version. The request thus survives a crash and does not undo a later removal. With this change alone applied to
`a3eee41`, seed 17735 passes. `ControlPlaneTest` scripts the deadlock, and times out without the change.

One limit remains. If all replicas crash between a removal and its checkpoint, and the removed node never returns, they
need a forced recovery, as they would have just before the removal.

## A transfer that stalled for 30 s

In seed 26312 at commit `ebd6eea`, a shard's move stalled for 30 s. Both suspects, the copy slot timeout and the idle peer
disconnect, were wrong: a third timeout has the same value. A trace of the peer messages showed a recovering voter that
chose a former member as its source, because that node's tombstone was the best log that it had heard of. A node without
a replica answered probes and log requests but dropped the snapshot request, and the voter waited for its reply timeout.
Every transfer request now gets an answer, also when the replica stops while it serves one.

## Later findings

| Seed and commit | Finding | Cause |
| --- | --- | --- |
| 204110 at `e53febe` | No group ever recovered | A node became a learner before it had its id and before any saved map had its address, and then all power failed. A learner must now answer a ping and be in the leader's saved map |
| 254045 at `40ca1a3` | The final audit crashed | It opened one log twice, and both instances deleted the same unused segment |
| 600583 at `8a83245` | A split's child never got a leader | All power failed before any map with the child was saved. The voters that then copied the parent by snapshot never applied the split, and the rest were no majority. Any replica now publishes a missing descriptor |
| 11979 at `41ff21d` | Every new stream was refused | A replica that was created while a majority of the clocks was ahead moved shard time forward, and the purge horizon followed. Steps are now ignored since the start of the node, not of the replica |

## Coverage

Line coverage of 400 seeds showed that no attempt ever timed out, no tombstone was purged, and no seed wrote fast enough for
paced group commits. Some seeds now draw short deadlines, 40 KB records or 24 workflows. The first version gave large
records to any seed, and two of 400 missed the progress deadline: their nodes had a memory budget of 11 and 18 KB, took one
record per store write, and were still committing steadily at the deadline. Seed 400174 at `b52297e` did the same with 24
workflows on 8 KB. Both loads then needed a budget of 1 MB.

`72b676e` returned the 24 workflows to all budgets. With that load forced on every budget below 30 KB, 3 of 300 seeds missed
the 15 s deadline, at 4.7 to 7.7 KB. Such a budget admits about ten requests per round trip of 20 to 40 ms. They completed
27 to 47 attempts per second throughout, against 120 offered, so admission did what it was configured to do. Below 24 KiB
that load could then take up to 60 s, if each 15 s completes at least 150 attempts. Every other seed kept the deadline.

`aa31513` removed that exception. These are the times until workflows and readers had finished, in 30 seeds with the load forced
on budgets of 4 to 8 KiB and disk latencies of 8 to 20 ms:

| Admission | Mean | Worst |
| --- | --- | --- |
| Unchanged | 16.9 s | 41.5 s |
| The budget ignores each request's fixed overhead | 13.0 s | 29.3 s |
| It ignores a leader's first 16 KiB of requests | 6.7 s | 13.7 s |
| The same with 32 KiB, chosen | 5.7 s | 9.1 s |
| A budget of at least 32 KiB | 4.6 s | 8.6 s |

The last would also stop unwritten changes from causing refusals on small budgets, which is what those seeds are for.

## Cost

A warm seed's profile is flat. The event queue was the largest item at 12%, and now keeps near events apart from
timeouts. In a run of 600 seeds the JIT compiler takes 44% of the CPU, so one long run is much cheaper than many short ones.

## Findings of 100,000 seeds

Seeds 1 to 100,000 took 1,504 s on 12 threads of a busy machine, with the node and client code of commit `1fd07e5`. Three failed.

| Seed | Finding |
| --- | --- |
| 35028 | A deleted plain stream existed again, empty. Its create request had been resent during a partition, and the first copy must have arrived after the delete. Fixed for [all plain commands](delayed-copies.md) |
| 43519 | The check was wrong. A leader published a descriptor with a learner, and lost its disk 3 ms later. The group then had the members of the previous descriptor again, so nobody published another, while the check waited for the erased one. Since `72b676e` it compares the members in the maps with those of every running replica |
| 78858 | Two shards never recovered after several restores from old copies. The best log was on a node whose store was older than its log, so it could serve no snapshot, and a lagging replica never tried another source. Fixed: it now first copies what a node with state has. The first directed test passed without the fix, because healing its partition delivered the missing entries; the one in `RecoveryTest` times out |

## A split that only a lost disk knew to be committed

In seed 1016165 at `127bd83`, a shard of five voters never got a leader. Three replicas were empty, and their descriptor
required a state after a split. The other two had the log, but a commit index of 8 of 12, below the split. The empty
replicas waited for them to apply it, and they needed the empty ones to elect a leader.

| Option | Result |
| --- | --- |
| Install the state from before the split | Not built: its range overlaps the child's replica in the same store |
| Any replica treats the descriptor's index as committed | Not built: a deposed leader can have another entry there |
| The recovering replica announces the index with the best log's last position, after all members have answered | Chosen, in `0c71910` |

With that change enabled only 7 s into a recovery, so that the faults stay the same, the seed elects a leader at 12.2 s and
passes. The script in `RecoveryTest` times out without it.

## One lost disk lost a shard

In seed 1060324 at `cc679e6`, no node had a replica of shard 6, so its streams were gone. Nodes 1 and 2 had applied the
split that created it. A power loss undid that in their stores, and node 1 then lost its disk. Node 3 installed the parent
from a learner, without the child's range. Node 2 was removed from the parent before it learned again that the split had
committed, and deleted its unsplit replica. The sweep of 100,000 seeds before it had not found this.

The cause: nothing treated an unsplit replica as a copy of the child.

| Option | Result |
| --- | --- |
| Flush the store before the child votes | Not built: the child's range would wait for the flush |
| Store the commit index in the marker, at each split | `867b2f4`. It shares the fsync of the child's log |
| The parent waits with its next change until the child has had a leader | `867b2f4`. No script covers this rule alone |
| A replica that logged the split refuses later snapshots until then | `867b2f4`, removed in `1e1737b`. In the script it kept the last copy, but never served it |
| The snapshot header names the split's term and index, and such a replica applies it first | `1e1737b` |

The changes alter what the seed does, so it cannot confirm them. `SplitDurabilityTest` scripts the power loss and the
snapshot, each with and without its rule.

## The second sweep

Seeds 1 to 100,000 at `6ce5a5f` took 1,046 s on 16 threads of a shared machine, and three failed. Of seeds 100,001 to
120,000 at `417fb7b`, one failed. `SimulationTest` caught all six planted bugs at that commit.

| Seed | Finding |
| --- | --- |
| 35873, 114594 | A slow read of any incarnation overlapped a delete and a create, and got `STREAM_REPLACED` instead of `STREAM_NOT_FOUND` |
| 42035 | A follower stopped. It had checked that a producer's row was loaded, and then captured the stream for a write batch, which evicted that idle producer |
| 65479 | A shard never recovered. One of its two voters had an old store beside a log committed to index 17, and its peers knew only of commits up to 8. The fix for splits above had left out the log's own marker |

All three are fixed, and the four seeds pass. `LeaderTest`, `ShardStorageTest` and `RecoveryTest` script them, and fail
with the fixes reverted. Seeds 1 to 100,000 then all passed at `b170ff2`,
in 788 s on 20 threads. They are the seeds that found the defects, so a new range may find more.

## The third sweep

Seeds 100,001 to 204,000 all passed. They ran in blocks of 2,000 on successive commits from `aafb3c0` to `07f67ff`, so they are
no sweep of one build. With 24 workflows forced on budgets of 4 to 8 KiB and slow disks, 1,500 seeds met the 15 s deadline
at `8664b3f`. The slowest took 15.2 s including its read-back, so the margin is small.

## Sweeps after suspensions and replica tails

Seeds 400,001 to 404,000, 500,001 to 525,000, about 52,000 from 600,001, and 700,001 to 720,000 gave no wrong answer. Four left a shard without a leader.

| Seed | Cause | Fix |
| --- | --- | --- |
| 519216 | A replica with the longest log and an old store announced a commit at a position that no peer held | It announces the position of the committed entry. `SuspensionTest` covers it |
| 606662 | A removed node was added again, and deleted its replica for the earlier removal while it was promoted. A power loss then erased the new descriptor from all maps, and with one voter suspended the other two were no quorum | A leader confirms no removal of a node in its latest membership, and promotes only a learner that has the entry which added it. `MoveTest` and `MembershipChangeTest` cover one rule each |
| 611038 | One disk was damaged just after a split that another voter had missed, so the child saw a majority without state | That voter still reported an earlier loss. See [lost-logs](lost-logs.md) |
| 715459 | A newly promoted voter got an old disk without the replica, while another voter was suspended. It never started the replica again, because power losses had erased the descriptor that names it from all maps | See [unlisted-voters](unlisted-voters.md) |

## Proportions of the load

A quarter of the seeds pipeline plain appends, and another quarter whole attempts. A quarter have attempt timeouts and purges within seconds, and a few have 40 KB
records or 24 workflows. Log, cache and batch limits go down to about 1 KiB. The trace hash covers the time of every event and the bytes of every frame.

Tiering runs offload within 10 to 400 ms, and a third of them restore or rebuild the cluster from its backup. In backup runs the object store also applies writes after their
timeout, and the backup may never lack an object that another names. In rebuild runs, early records must survive whenever an intact node had a replica.
