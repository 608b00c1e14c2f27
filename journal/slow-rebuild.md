# A rebuild that takes minutes

## Problem

In [the third audit](promise-audit.md), a pause of one node left a shard without a leader for 5 s. Another node had returned
with an empty disk 32 s earlier. Its log showed the start of each snapshot and no end, and the controller had it as up.

That node first led the shard 43 s after its return, which fits a replica that was still recovering. A repeat of the load, with a
log line at the end of recovery, showed why. Nothing was stuck: three streams held 360 to 440 MB each after four minutes, and the
node copied 1.46 GB in 27 s over TLS and a tunnelled network. The audit's load had run longer. With one voter copying and one
paused there is no majority, so the outage was correct.

## Defects that this exposed

**The status was wrong.** `/readyz` answered 503, but `cluster status` showed a settled cluster. An operator would have restarted
the next node.

| Option | Result |
| --- | --- |
| Ask every node for each status | Not built: 3,000 connections for one command |
| Each leader publishes its recovering followers | Not built: exact, but one record per shard for each restart |
| A flag in the node's record, reported like `down` | Chosen, in `eff463b`. The shard counts are upper bounds |

**A long rebuild never finished.** A test for the next defect timed out instead. The source held the log behind a snapshot only
up to 4 GiB, and only for 30 s after the last page. If the source was a follower, the leader held nothing. The replica then
found its log released, and started another snapshot. By calculation the defaults reach that: a shard of 16 GiB takes 320 s at
54 MB/s, during which a log that grows at 23 MB/s adds 7 GB.

| Option | Result |
| --- | --- |
| Hold the log without a limit | Not built: a member that is alive but stalled fills the leader's disk |
| Copy the log beside the snapshot | Not built: a second transfer, and a log without a state to continue |
| The leader serves the snapshot, and holds the log for live members up to the old limit plus twice the bytes sent | Chosen, in `8664b3f` |

`RebuildTest` fails without any one of those three parts. A change of leader during the copy, or a start without a leader,
can still cost a further snapshot. This was tested in simulation only.

That commit had a defect, which the audit found: a follower that had caught up held the last entry of a quiet group, and with
it eight times the retained log. A member now holds only the entries that it lacks.

**The node led shards while it still copied others.** Its shard loop was then at 56% of a core, and the pages shared its
connections. It now requests leadership only after its voters are rebuilt. The rebuild's worst window was 560 ms before and
255 ms after, in [two runs](partition-healing.md#separate-machines) that also differed otherwise and copied 1.46 and 0.92 GB.

**A quiet shard was copied without need.** The audit saw a snapshot although every missing entry was retained. The log had
forgotten the term of the last released entry, which was the returning replica's last, so the leader could not match it.
`ReplicaLog` now keeps that term in memory.
