# Slow nodes, as their peers measure them

## Problem

A node shed leadership by two local signals: its [loop utilization](leadership-balance.md), and its [wait for a CPU](cpu-starvation.md). [On 64 machines](where-the-time-goes.md) both were wrong.

- A machine that took 4 s to replicate an entry had loops that were 38% busy. Its time went to steal and to the network path.
- Waiting for a CPU was normal there, so nodes resigned 563 times in seven minutes. The receivers led up to 4.5 shards instead of 2, and became the slowest machines.
- Slow machines kept their 2,500 readers.

## Choice

Each node takes the highest round trip and the highest append latency of each peer in every 200 ms, without the link's lowest round trip. A peer is late if it exceeds twice the
median of the other peers' last second, and that median by 40 ms. Four late intervals of six make it a suspect, and a node that two peers suspect is slow.

| Question | Options | Why |
| --- | --- | --- |
| The reference | A fixed limit; **the other peers** | A cluster that is slow everywhere must move nothing, and a slow observer must suspect nobody |
| Who decides | The controller; one peer; **two peers** | The controller is off the failover path, and one bad link proves nothing |
| The I/O loops, which no peer talks to | Their utilization; **their task delay, reported to the peers and added to their samples** | It is then compared like any other delay |
| How much to shed | All; one shard per 3 s; **one, doubling every 700 ms** | The node's own load may be the cause. Borrowed shards go first |
| Who takes a shard | The first follower to ask; **the same, after 500 ms for each multiple of its own share that it has already taken** | Utilization does not show a machine's packet rate, but the number of shards does |

The starvation detector remains only to tell the two kinds of slowness apart. A slow node whose process gets little CPU sheds everything, even to busy peers.

## Measurements

`LeadershipBalanceTest`, in simulated time: a slow disk, stolen CPU, a saturated link and 10% packet loss each move both shards within 2 s. With the slow disk, the node is slow after 0.75 s, and the shards
have new leaders after 0.85 and 1.45 s.

Three two-CPU nodes ran Saltgrove at scale 0.08 with steered readers, once each. Eight busy processes ran on one node's CPUs for 20 s.

| Version | Commit visibility p99 of each 5 s during that, ms |
| --- | --- |
| Before | 103, 47, 1,020, 635 |
| Now | 311, 32, 332, 165 |

Later in the same runs, 60 ms were added to each sync of that node for 15 s. The worst window then had 132 ms before and 29 now, and no reader connection failed in the new run, against 3,949.
The two builds also differ in other commits.

Beside the busy processes, the node shed both shards within 0.4 s of the verdict. As a follower it no longer looked slow, so it got them back after 12 s and shed them again. **A node that only its own load makes slow
costs such a window at each retry**, after 12, 48 and 192 s.

[On 64 machines](where-the-time-goes.md#the-second-table) the slowest servers lost nearly all their shards and most readers. But 51 nodes were slow at some time, and 258 shards moved in six and a half minutes, so **it still flaps there**.

## What failed

- The first version compared the same interval of all peers. Random stalls on all three nodes then moved shards. The reference now covers a second, and includes the observer's own late ticks.
- It forgot its suspicion whenever the peer timed out, so the slowest nodes escaped. A timeout now counts as late for as long as the session lasts.
- Under 10% loss, the [handover around a failed link](failed-link.md) moved all six shards back and forth between the two healthy nodes. A voter no longer reports a peer that it suspects itself.
- A round trip misses a stall of the peer, because the echo uses the last frame that it read. With ten appends a second, stalls under 100 ms were detected late or not at all.

## Not built

A slow node keeps its replicas. As a follower it delays no commit, and without replicas no peer would measure it, so its return would need a trial with a full copy.

## Details as of 0.4.0

- A slow leader hands one shard to a follower whose `epochstream_loop_utilization` is below 0.7, and doubles that number every 700 ms.
- A returning node leads no shard until all its voters have been current for 9 s, with its process below 0.85 of its CPUs. Below 0.7, a saturated leader shortens that to 3 s. A pause of over 1 s adds 3 s.
