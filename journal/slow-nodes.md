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

## Faster verdicts and fewer moves

The first version regressed from 0.3.0: a starved leader waited for its peers' verdict. It also missed 2 s more often than its one tested seed showed, and it flapped.

| Change | Why |
| --- | --- |
| A starved node is slow at once if its loop has no idle time, and most peers report no contention | 0.3.0's rule had neither condition. On the 64 VMs the loops were under 50% busy, and every node waited for CPUs |
| An overdue frame of a leader is a sample, a node reports its own late ticks, and a follower's last round trip stays the reference | A stall yields no round trips, so it looked prompt. Followers measure each other only once a second |
| An idle node sheds too | It still serves reads and long polls |
| Requests are collected in advance, and the number doubles after 500 ms if the latest interval was late | Each round trip of a slow node costs up to a retransmission timeout |
| A follower relays a suspected leader's resignation | The successor's own copy can be lost |
| Every later slowdown quadruples the backoff, also that of a follower. It is forgotten after five minutes instead of 48 s | A machine with bursts of steal looked new at each burst |
| A node that backs off takes a shard only from one that has been slow for twice its own longest episode | Moves among equally unreliable nodes gain nothing |

Simulated time until a slow node of three has lost both shards, in 60 seeds per cause. The first row already has the first three changes, except the late ticks.

| Version: median, s; seeds over 2 s | Disk | Stolen CPU | Saturated link | 10% loss |
| --- | --- | --- | --- | --- |
| Doubling every 700 ms | 1.5; 0 | 1.7; 6 | 1.65; 0 | 1.75; 16 |
| Requests in advance, 500 ms | 1.3; 0 | 1.5; 5 | 1.4; 0 | 1.5; 6 |
| Late ticks reported | 1.3; 0 | 1.4; 0 | 1.4; 0 | 1.5; 8 |
| Resignation relayed | 1.3; 0 | 1.4; 0 | 1.4; 0 | 1.5; 5 |

In the five that remain, the verdict took 1.4 to 2.2 s, and has to cross the lossy link. Without scheduler statistics, a resolver's poll on a starved leader exceeded 3.5 s in 8 of 300 seeds before, and in none now.

Twelve simulated nodes with 24 shards ran six times for 400 s. 80 or 100% of them lost their CPU for a mean of 1.5 to 10 s, every 15 to 120 s.

| Version | Elections in 535 bursts | Seconds that shards were led by a node in a burst |
| --- | --- | --- |
| No moves, by arithmetic | 0 | 4,151 |
| Before | 681 | 2,311 |
| Now | 454 | 1,292 |

Most of those moves are in the first bursts of each node. `IntermittentSlownessTest` shows that they end. A backoff that also started without a shed had 327 elections, but would punish the catch-up of a restarted node. [On 64 VMs](where-the-time-goes.md#the-third-table), with less steal than before, 224 and 151 shards still moved.

Three two-CPU nodes then ran Saltgrove at scale 0.08 once, beside busy processes. The run is invalid, because they also slowed the generator.

| Busy processes | Result |
| --- | --- |
| Two on every CPU, for 20 s | No verdict and no move |
| Eight on every CPU, for 20 s | Two nodes were slow for under 0.5 s each, and shed six shards to equally starved peers. A starved node now lets offers wait for 2 s, which was only simulated |
| Eight on each CPU of one node, while the load caught up at twice its rate | It was slow after 1.0 s, and had shed its three groups after 3.1 s. That misses 1 s, and the cause was not traced |

## Not built

A slow node keeps its replicas. As a follower it delays no commit, and without replicas no peer would measure it, so its return would need a trial with a full copy.
The path of a [full disk](full-disk.md), which gives up one replica at a time, would fit. But a node on that path also refuses repairs, and a slow replica is better than none, so the planner first needs a last-resort target.

## Details as of 0.4.0

- A slow leader hands one shard to a follower whose `epochstream_loop_utilization` is below 0.7, and doubles that number every 500 ms.
- A returning node leads no shard until all its voters have been current for 9 s, with its process below 0.85 of its CPUs. Below 0.7, a saturated leader shortens that to 3 s. A pause of over 1 s adds 3 s.
