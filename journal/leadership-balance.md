# Leadership by utilization

## Problem

The controller gives every node the same hash range. A node leads over 1% of the streams in any cluster below 100 nodes, so one
slow machine set the p99: 14 s on 48 machines, of which one lost 1.7 of its 4 cores to steal.

Leadership also returned to a restarted node as soon as it had been caught up for 2 s. All its shards arrived together, while its
code was still interpreted. That window had 721 ms in `saltgrove-faults.toml` at scale 0.15.

## Options

Only the last row of each table was built.

| Who decides | Drawback |
| --- | --- |
| The controller, from load reports | Its requests grow with the cluster under overload, and it stops with the controller |
| Each leader, from a utilization in the heartbeats | Several leaders hand a shard to the same node at once |
| The receiver requests one group at a time, and a saturated leader offers its own | One more round trip per move. The first follower to answer wins, not the least busy |

| Signal | Drawback |
| --- | --- |
| Thread CPU time | A starved loop looks idle |
| The loop's queueing delay, which admission uses | It shows no headroom: a follower at 90% has none either |
| Wall time outside the poll's wait | A loop that batches can be busy without being at its capacity. Waiting for a CPU after a wake-up counts only once a timer is 1 ms overdue |

[Placement](../docs/placement.md#slow-and-restarted-nodes) has the thresholds.

## Measurements

**One slow node.** `saltgrove.toml` at scale 0.12 on three two-CPU nodes of a shared machine. Four busy processes start on one node's CPUs
in the second window. The versions ran alternately, and differ in other commits too.

| Commit | Commit visibility p99 of each 5 s window, ms | Whole run |
| --- | --- | --- |
| `c362454` | 19, 77, 178, 23, 31, 30, 28, 754 | 68 |
| `aafb3c0`, without shedding | 19, 223, 142, 57, 524, 262, 721, 203 | 510 |
| `c362454` | 17, 253, 324, 30, 598, 70, 199, 110 | 236 |
| `aafb3c0`, invalid | 22, 113, 198, 178, 122, 219, 485, 518 | 426 |
| `c362454` | 24, 65, 311, 23, 25, 34, 68, 27 | 63 |

The later peaks were not traced. A third of the readers stayed connected to the slow node.

**Equal nodes near their capacity.** The first version (`1c6ed08`) shed to any follower below 70%. Six two-core machines ran `scale-out.toml`,
first with it and then without, once each:

| Appends/s per machine | Windows with shedding, ms | Without |
| --- | --- | --- |
| 80,000 | 154, 188, 207, 157 in one generator | 262, 301, 289, 180 |
| 100,000 | 582, 717, 549, 336 | 346, 247, 428, 459 |

Nearly all moves went from 85 to 91% to 54 to 69%. Two nodes ended without a shard, because most of a shard loop's work is applying, which a
follower does too. `e4d4e38` requires a difference of 35 points, which none of those 17 moves had, and all six moves from the slowed node had. It also
shortens the first backoff from 60 to 12 s, because a preload was enough to start it. That version was not compared with no shedding on separate machines.

## What failed

- The first version required the receiver to have been caught up for 2 s. A saturated leader reads replies late, which can keep
  restarting that time. Shedding now needs only a follower that is caught up at that moment.
- A node's utilization is zero until its second sample, so a restarted node took itself for idle and requested all its groups.
- No seed of the random simulation shed a group, because its faults are shorter than the window. It now uses a window of 300 ms,
  and 200 seeds shed six times.
- `OverloadTest` required that a starved leader stays leader, and failed with one handover in each of its six seeds. Its subject is false
  failure detection, so its nodes now report no busy time. Its seeds, timing and assertions are unchanged.

## The warm-up

At half load, commits collapsed for 15 s when leadership returned after a restart or a pause. The warm-up counted from the start of the process, so a long
catch-up used it up, a pause had none, and a saturated leader skipped it. `WarmUpMeter` now counts the time with current voters and a process below 85% of its CPUs, which
includes the compiler and the store. The simulation shows the delays; their gain at half load was not measured by itself.

The first version took only a pause of over 3 s for one. On real processes leadership then returned 1.5 s after a pause of 2 s, so the limit is now 1 s.

## Planned changes of leader

| Change | Why | Gain by itself |
| --- | --- | --- |
| A node [compiles the leader's code](jit-warm-up.md#the-leaders-code) before its first shard | The warm-up above exercises only a follower's code | 283 to 37 ms in that window |
| After a start under load, `/readyz` waits until the node has led its shards for 3 s, or for 60 s | A rolling restart stopped the next node at once, and handed its shards and readers to a cold JVM | Not measured by itself |
| A stopping node prefers its designated successors | The first voter may be the busiest, or the one that has just restarted | Not measured |
| Gateways move 400 subscriptions per second and loop, while the former leader serves the rest as a follower | By arithmetic, 2,500 snapshots and their reads preceded the new leader's first commits at half load | Not measured |

A rolling restart of three nodes with two CPUs at scale 0.13 then took 115 s, and its worst window had 139 ms. The one run before these changes took 70 s and had 5,517 ms, but
the host stole up to 17 CPUs during it, so it shows no ratio. A node that wins an election after its start is ready at once, so that a cluster which starts cold under load has a ready node.

### At half load

These are single traced runs at `ce144292` on six nodes with two CPUs, which stopped before the read-back and reported no violation. The steady load took 10 of the 12 cores, and 70% of that in the random workloads.

| Workload | The VM's wait for its host, s | Commit p99 of the worst window, ms |
| --- | --- | --- |
| A power loss for 20 s, and a pause for 10 s | 155 | Power loss 167, catch-up 222, a window without an event 422, **first handover 67**, pause 428, the catch-up after it 1,419, its handovers 297 |
| A rolling restart, of which 150 s covered two machines and the third's stop | 147 | 274 at the first stop. 1,640 and 2,076 in two windows in which no loop was late and all shards were slow, which suggests the shared disk |
| `draw-workload`, seed 14 | 1 | 411, with a generator lag of 437 |
| Seed 12 | 19 | 340 until two machines were down together. Then 9,121, and over 500 for 25 s, mostly in waits for opens. Which of those windows lacked a majority was not recorded |

The first handover after a restart had cost 893 and 1,229 ms on another VM. The 1,419 ms came from the restarted node, which had inherited a shard at the pause. Its shard loop ran for half of the time and waited for
the other half, while log reads for the woken node took 19% of the same CPU at full priority. Those reads now run on the bulk read threads. **That change was not measured.**

We first blamed read-ahead for the cost of those reads. In a microbenchmark, direct reads took 0.9 ms of CPU
per useful MB, against 1.4 ms through the page cache, so they stay buffered.

## Limits

A slow node still applies every write of its shards, and still serves the readers that are connected to it. Nothing moves
replicas or readers away from it.
