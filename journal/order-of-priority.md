# One order of priority

## Problem

At half load on twelve cores, a failure or a returning node collapsed the commit p99 for 15 s in two of three runs. A trace had found
three mechanisms that multiplied a shortage of CPU:

- Each loop had its own probe, and refused opens whenever it ran late, although reconnecting readers had made it late. The opens then
  queued in the clients. In one window, 78 of the slowest 79 commits had waited for their open or their predecessor.
- After an election, about 500 reads of connected readers shared six slots with all new readers, and each needed two turns of the late loop.
- Overdue keep-alives entered the queue of the commits, which then waited up to 1.6 s.

## Design

`CpuPressure` replaces a `SaturationMonitor` per I/O loop and a `LoopDelayProbe` per loop. The loops of a node compete for the same CPUs, so an
earlier trial that protected one loop only starved the others. Refusing opens is now the last step of that one signal.

Linux's run-queue wait was not used as a separate input. A loop's busy time already includes it, and busy time also exists in the simulation
and on other systems.

## Measurements

Two traced runs had three nodes with two CPUs each, about as many workers per node as at half load, and a fifth of the streams. The host was heavily loaded,
so even steady windows had a p99 of 130 to 340 ms. There was no run of the earlier code beside them, and nothing was read back.
**The gains of `CpuPressure`, the keep-alive queue and the live reads were therefore not measured**, together or alone. Figures are the commit p99 of the worst 5 s window, in ms.

| Run | Code | Retry storm | Pauses | Power loss | Restart | Refused opens |
| --- | --- | --- | --- | --- | --- | --- |
| A, scale 0.16 | The three changes above | 2,642 | 910 | 823 | 881 | 16,120, all in the storm |
| B, scale 0.13 | Also the next two changes, the second for half of the time. Two collectors had a higher priority | 708 | 868; 447 | | | 0 |

Neither run collapsed after a server fault, and neither reached 250 ms.

### A first limit ends with its congestion

In run A, one late second started the limit. It then rose by 5% per 100 ms from the low rate before the storm, and refused opens for four more seconds, in most of which the
loops were under 60 ms late. All commits near the p99 had still waited for their first acknowledgement at their completion. The options ran in the queue model of `AttemptRateLimiterTest`:

| After the first congestion | Burst admitted, of 16,000 | Largest delay at twice the capacity, from 5 to 10 s | From 10 to 30 s |
| --- | --- | --- | --- |
| Rise by 5% (before) | 3,231 | 306 ms | 320 ms |
| Double, until a decrease confirms the limit | 15,116 | 3,016 ms | 2,489 ms |
| End the limit | 16,000 | 1,198 ms | 322 ms |
| **End it, and restart after 300 ms instead of 800** | 16,000 | 578 ms | 324 ms |

Run B never started a limit, so this gain is shown only in the model.

### Hand-offs pass the backlog

A request waited for a late I/O loop's task queue three times, because its hand-off and its write each went to the end of that queue. `executeAheadOfBacklog`
removes two of them. Run B switched it every 2 s. The commit p50 and p99 were:

| Phase | With | Without |
| --- | --- | --- |
| Steady, before the faults | 32, 248 | 33, 191 |
| Retry storm | 40, 379 | 39, 742 |
| First pause | 110, 544 | 71, 628 |
| Steady, after it | 27, 167 | 34, 208 |
| Second pause | 28, 264 | 28, 221 |

Each fault's worst second fell into one variant, so these differences are within the noise. It is kept for the waits that it removes, which its tests show.

### Bulk reads

Reads of history and the catch-up of other replicas later joined the level, and the event hold fell from 300 to 150 ms, because it and the merge window had added up to the whole
limit of 500 ms. A resumed reader's small backlog comes from memory, without a read slot. These were not measured by themselves. These single runs had them, with three nodes unless stated:

| Workload | Result |
| --- | --- |
| All 21,000 readers of scale 0.14 reconnect within 1 s | The level reached 10. A `prepare` spent at most 23 ms on its node at p99. The commit p99 of the worst half second was 505 ms, of which 442 were the generator's lag. Both were normal 1 s after the last connect |
| `overload.toml` | The generator's three CPUs were the limit, at 144,000 appends/s and a lag of 2 s. The level stayed at or below 4, so the run does not show an overloaded cluster |
| `overload.toml` against one node with two CPUs and no replicas, on a contended host | The level was 10 throughout the burst, and a `prepare` spent up to 442 ms on the node at p99. The generator lagged by 1.9 s, which hides the admitted attempts' latency and the goodput. Commits were normal 3 s after the burst |

`AttemptRateLimiter` and `OpenPacer` stay. They are the last step of this order and the clients' half of it, and also serve slow disks and followers, which the level does not see.
[A queue and credits](admission-queue.md) later replaced the limiter.
`LeaderDelayMonitor` only logs.

## What remained after the first runs

[connection-bursts.md](connection-bursts.md) and [huge-pages.md](huge-pages.md#choice) continue from here.

- **The retry storm.** In run B, the I/O loops ran 70 to 233 ms late for 0.6 s while 1,560 workers connected, and the shard loops under 20 ms. Commits at the window's p99
  spent 30 ms before their `prepare` was sent, which bounds the generator's lag in sending, 375 ms in `prepare`, 282 ms in `commit` and 22 ms in delivery. The generator's
  lag in reading responses is part of the last three. Binary connections are not paced like HTTP ones. A third run paced them in its first storm (362 ms) and not in its second, warmer one (258 ms),
  and its generator then ran out of descriptors. That shows no gain, so they stay unpaced.
- **The collector starves.** At nice 10 it gets 5 to 10% of a CPU on a saturated node, and a cycle in run A lasted up to 20 s. All allocation then takes fresh pages, at 20,000 to 60,000
  faults per second, and the shard loop took 50 to 70% of a CPU instead of 35%. The largest delays mostly coincided with such a cycle. In run B, cycles took 2 to 3 s at nice 0, 2 to 4 s at
  nice 5, and up to 7 s at nice 10, on one node each. The effect on commits is unknown. A pre-touched heap is the other candidate.
- **Background work had only its thread priority.** Eight bulk read threads at nice 10 together weigh almost as much as a loop, and took up to 48% of a CPU.
  The log reads for a restarted node's catch-up run at full priority, and took 25% on each survivor.

## Details as of 0.4.0

- `epochstream_congestion_share` rises while most round trips to each of its peers take 3 ms longer than usual.
- Store, compaction and history reads run on threads of lower priority, and get at most a quarter of the shard loop.
- Once the first attempt in the Java client's queue of refused opens has waited for 1 s, and the queue is too long to drain in 3 s, the newest are sent first, so that the cluster's capacity goes to attempts that their engine has not timed out.
- An I/O loop starts HTTP batches above 16 KiB for 20 ms at a time, and then serves its timers and other requests. Further such batches wait in arrival order.
