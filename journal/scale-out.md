# Scale-out

## Problem

The design is meant for 1,000 machines, but had run on three. The simulation of 1,000 had not finished in 20 minutes.
[Scale](../docs/scale.md) describes the machines and the current figures.

## What grew faster than the cluster

The guess was the controller. A profile of the simulation at 200 machines showed otherwise.

| Cause | Evidence | Change |
| --- | --- | --- |
| The simulation compared the contents of all maps every 10 virtual ms | 58% of the profile | Compare them once the cheap conditions hold |
| Whole routing tables on every connection | About 7% | [Routes by region](metadata-distribution.md#routes-for-clients) |
| The resolver's sweep paused for a full page after each shard | The first complete run ended with a missing end marker: a sweep of 6,600 shards took 11 minutes | A shard's last page costs only its items, and a pass walks ranges concurrently |
| An idle channel never closed a connection | A node that had relayed kept 198 at 100 machines, and 34 at 10 | It keeps five, which leaves 22 at every size (`c201cc6`) |
| The metadata tree's root exchanged a digest every 5 s | It sent 1,500 B/s among 12 nodes, and 3,050 among 400 | Compare one checksum first (`c599a12`) |

The sweep was a defect of the product that no smaller run had shown. The simulation's memory still grows with the
square of the node count, because one process holds every node's map. The controller's planning steps are linear.

## Throughput

Rates are appends/s per machine. A cell is the highest worst-window p99 of any generator, in ms, and the limit is 500.
The clusters ran side by side, and each kept its data from row to row. The generators started within seconds of each
other, and their histograms were not merged.

| Commit, in the order run | Rate | 6 | 12 | 24 | 48 | 72 |
| --- | --- | --- | --- | --- | --- | --- |
| `2fa035f`, 4 workers per generator | 40,000 | 8,651 | | 3,228 | | |
| | 70,000 | 10,940 | | 11,470 | | |
| | 40,000 on 6, 28,000 on 24 | 1,450 | | 266 | | |
| `ff5fe6a`, 3 workers, cold JVMs | 40,000 | 1,458 | 1,876 | 2,408 | 3,260 | |
| | 50,000 | 268 | 170 | 179 | 4 generators missed the start | |
| | 85,000, and 70,000 on 48 | 876 | 614 | 2,703 | 457 | |
| | 70,000, and 58,000 on 48 | 285 | 508 | 281 | 465 | |
| | 78,000, and 56,000 on 72 new nodes | 424 | 717 | | | 651 |
| 2 workers | 70,000, and 56,000 on 72 | 187 | 709 | | | 245 |

Every run that held the limit had generators more than 5 ms behind their schedule at p99. In most runs that missed it, a timeout stopped some
generators during the read-back. No generator reported a violation.

- At `2fa035f` the machines were 70% busy while latency grew without bound. A pause had reset the admission limit on new
  attempts to its floor; `325bf42` fixed that.
- The expected limit was packets, because each worker talks to every leader, so its batches shrink as the cluster grows.
  At 70,000, machine CPU rose only from 2.5 cores on 6 machines to 2.7 on 48. Two workers per generator instead of three
  lowered the latency at 72 machines, but those servers were also warmer.
- No machine was saturated on average when a run missed. The misses are single windows, and one slow node of any
  cluster of this size holds over 1% of the samples. That may be why the 12 machines missed 70,000 twice while 24 and 48
  held it; the slow node was not identified.
- A node needs about 30 s of load before it holds the limit.

### Merged runs at `cc679e6`

Three-core servers with pre-touched heaps, without the VMs that had the most steal, for 20 + 20 s.

| Machines | Generators | Appends/s per machine | Total | Worst window | Lag | Node cores | Machine cores | Verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 6 | 7 | 60,000 | 360,000 | 179 ms | 3.2 ms | 0.86 | 1.8 | Passed |
| 12 | 14 | 60,000 | 721,000 | 189 ms | 3.2 ms | 0.86 | 1.9 | Passed |
| 24 | 28 | 60,000 | 1,439,000 | 203 ms | 8.6 ms | 0.84 | 1.9 | Invalid |
| 48 | 56 | 60,000 | 2,882,000 | 598 ms | 13.2 ms | 0.88 | 2.0 | Failed, invalid |
| 6 | 7 | 85,000 | 509,000 | 277 ms | 5.9 ms | 0.86 | 1.8 | Invalid |
| 12 | 14 | 85,000 | 1,019,000 | 307 ms | 4.8 ms | 0.84 | 1.9 | Passed |
| 48 | 120 | 85,000 | 4,107,000 | 5,046 ms | 2.5 ms | 0.80 | 2.0 | Failed |

### Why single windows miss

The guess for the 12 machines was an imbalance of shards, leaders or keys. It was wrong. Their logs show no election after the
founding, and in a later run each of six nodes received between 16.57 and 17.05 million appends. Three other causes showed.

**Unequal machines.** One of those 12 had the highest node CPU in all four runs at 70,000 and above: 1.4 to 1.6 cores against a median of
1.1 to 1.3. Equal load cost 1.4 to 2.5 cores on eight other VMs. On 48 machines at `b3dd873`, one VM lost 1.7 of its 4 cores to steal, and the p99
at 100,000 was 14 s. A node leads over 1% of the streams in any cluster below 100 nodes, so one overloaded node sets the p99.

**First use of memory.** These VMs take 4 ms per MiB for it, and again for memory that was free for 12 s. At 80,000, three clusters
fell 5 s or more behind in their third window. In the one that was examined, the heaps were growing from 1.0 to 2.8 GB, and the shard loops went from 55 to
80% or more. The same cluster then ran at 110,000 with 430 ms in the generator that was examined. The later runs pre-touch the heap.

**A gap in batching.** Shortly before `b3dd873`, six four-core machines held 120,000 and 150,000 with 381 and 256 ms, but 60,000 and 90,000
with 2.4 and 2.5 s. All four runs were invalid. The merge window stayed closed at the lower rates, which that commit changed. Those runs also came first, so
the memory may have contributed.

The last of the merged runs, on 48 three-core machines, had 120 generators with the first half of the [probe fix](full-scale-runs.md#liveness-probes), the file's
streams and readers per server, and 25 s of warm-up. It was valid at 4.1 million appends/s, but two windows missed. One server
had the most retransmissions, the busiest shard loop and 0.5 cores of steal then. The runs at 85,000 with 28 and 56 generators
could not be merged, because one generator of each missed the start.

A generator stayed valid at 34,000 appends/s per machine, and often not at 51,000. Letting its idle CPUs poll instead of halt
raised its lag from about 3 to 12 ms.

### With leadership balancing

| Machines | Generators | Appends/s per machine | Total | Warm-up + duration | Worst window | Lag | Node cores | Machine cores | Verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 6 | 9 | 140,000 | 840,000 | 36 + 15 s | 490 ms | 2.0 ms | 1.03 | 2.0 | Passed |
| 6 | 9 | 170,000 | 985,000 | 20 + 15 s | 3,047 ms | 8.0 ms | 0.95 | 1.8 | Failed, invalid |
| 12, at `cc679e6` | 14 | 85,000 | 1,019,000 | 20 + 20 s | 307 ms | 4.8 ms | 0.84 | 1.9 | Passed |
| 24 | 46 | 90,000 | 2,158,000 | 33 + 15 s | 432 ms | 1.8 ms | 0.97 | 1.9 | Passed |
| 48 | 120 | 90,000 | 4,320,000 | 40 + 20 s | 360 ms | 2.0 ms | 0.81 | 1.9 | Passed |
| 48 | 120 | 115,000 | 5,512,000 | 20 + 20 s | 643 ms | 3.7 ms | 0.84 | 1.9 | Failed in one of four windows |

These runs used three-core servers at `e4d4e38`, and [Scale](../docs/scale.md#throughput) has their method. No server VM was left out, and six
generator VMs with much steal were replaced. Three things had changed together, so their separate gains are unknown: a warm-up of 40 s,
[shedding](leadership-balance.md), and real-time priority for the generator's thread.

| Two-core servers | Appends/s per machine | Windows, ms | Verdict |
| --- | --- | --- | --- |
| 6, `c362454` | 40,000 | 174, 134, 150 | Passed |
| 6, `c362454` without shedding | 80,000 | 262, 301, 289, 180 | Passed |
| The same | 100,000 | 346, 247, 428, 459 | Passed |
| 48, `e4d4e38`, from a cold start | 90,000 | 17,000 to 24,000 in one generator | Stopped in the read-back |

The guess that two cores would do for 48 servers, because they did for 6, was wrong. Every generator talks to every leader, so at
about the same rate a server receives 13,000 packets/s from 12 generators and 23,000 to 30,000 from 120. The tunnel's cost follows the
packets: on three cores it took 1.1 of the machine's 1.9. The two-core machines also lost 0.3 cores to steal, and never cleared their first backlog.
Shedding could not help there, and moved 116 shards in about 100 s.

At 115,000 on 48 three-core servers, which would have been 82% of the rate of 6, the windows had 311, 393, 379 and 643 ms. The mean CPU use was the
same in all four. The cause of the last was not found, and no rate between 90,000 and 115,000 was tried. With a warm-up of 20 s after an idle
period, shards were still moving: 12 in that run. Fewer packets per append in a large cluster is the next thing to try.

Two attempts failed through errors in the run scripts, and 12 machines were not repeated. The preload of 120 generators takes 30 s, and a
generator exits if no node answers yet. The read-back takes about 10 s per million records on a two-core server.

### At `ccefe62d`

Three-core servers had two generator machines each, with one thread, for 40 + 20 s. The rows are in the order run for each size. No collected file has a violation.

| Machines | Appends/s per machine | Windows, ms | Lag | Node cores | Machine cores | Beside it | Verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 6 | 140,000 | 174, 127, 207, 108 | 1.5 ms | 0.90 | 1.8 | | Passed |
| 6 | 200,000 | 446, 541, 506, 309 | 6.3 ms | 0.99 | 2.0 | 144 VMs starting | Failed, invalid |
| 6 | 170,000 | Not merged | | 0.85 | 1.8 | The first run of 48 | Two of 12 generators missed the start |
| 6 | 185,000 | 498, 483, 639, 375 | 3.4 ms | 0.96 | 2.1 | The second run of 48 | Failed |
| 48, cold JVMs | 140,000 | 831, 1,163, 795, 418 | 2.9 ms | 1.03 | 2.1 | The read-back of 6 | Failed |
| 48 | 140,000 | 709, 1,417, 614, 285 | 2.8 ms | 0.87 | 2.0 | A run of 6 | Failed |
| 48, other VMs, cold JVMs | 120,000 | 444, 893, 1,614, 311 in the median generator | | | 2.1 | An idle node on each server | Failed |

All but the last also ran beside Saltgrove at scale 0.1 on ten other VMs. Running clusters side by side was a mistake, because
[they seem to slow each other](full-scale-runs.md#where-the-slow-windows-waited). Six machines alone may therefore pass above 185,000.

At 140,000 the 48 machines acknowledged all 6.7 million appends/s, with about the CPU per append of 6: 6.2 µs against 6.4. They missed on latency:

- A shard loop ran for 34 to 49% of the time, and on most nodes waited for a CPU for another 20 to 40%. The tunnel has a higher priority on the same three cores.
- In the second run, 76 of 106 late request lines named one node. It had just taken a shard that a neighbor shed at 86% utilization, and went from 51 to 96% itself.
  It shed a shard only 16 s later. With two shards per node, one more is half as much leader load again, which the margin of 35 points does not cover.
  A run without shedding was not made.
- A server handled 13,500 packets/s, against about 11,000 in a cluster of 6 at a higher rate. The gap in packets is now small.

The last run used the 48 of 54 VMs that remained after leaving out mostly slow ones, and four-core generators. The files of 35 of its 96 generators were not collected, so it
was not merged, and their checkers' results are unknown. One node was named in 59 of the 61 late request lines of its last 10 s. Both runs with cold JVMs fell 7 to 8 s behind in the warm-up.
No rate below 120,000 was tried on 48 machines, so this commit has no ratio. It is unknown whether it is better or worse than `e4d4e38` there.

## Growth under more load

| `saltgrove.toml` | Variant | Growth | Shrinking | Rolling restart |
| --- | --- | --- | --- | --- |
| Scale 0.05, one generator's figure | | 422 ms | Not run | Not run |
| Scale 0.05, `b3dd873`, invalid | Snapshot pages of 128 KiB instead of 1 MiB | 602 ms | 123 ms | 930 ms |
| Scale 0.05, `b3dd873`, invalid | Copies at 32 MiB/s instead of 128 | 545 ms | 322 ms | 1,008 ms |
| Scale 0.03, `cc679e6` | | 406 ms | 156 ms | 317 ms |
| Scale 0.03, `22d5ac1`, invalid | All 12 nodes and the generator on ten shared CPUs. The generator itself lagged by up to 450 ms during the growth | 1,933 ms | 220 ms | 165 ms |
| Scale 0.03, `07f67ff` | Nine nodes join at once | 1,974 ms | 311 ms | 2,130 ms |
| The same | New VMs, with CPU steal recorded | 408 ms | 123 ms | 477 ms |

The first run at `07f67ff` already had 400 ms before the growth. Its p99 fell to 25 and 27 ms while one node was stopped, and
rose to 2,130 ms when that node led again. That handover took 130 ms, where those between two other nodes took about 1 ms. So that VM was
probably slow, but its steal was not recorded, and it logged no shedding. In the second run one VM lost 0.9 of its four
cores to steal.

The guess that snapshot pages delayed the log on the shared connection was not confirmed: neither variant helped, so neither was
committed. In those windows the first three machines were 75% busy, and a new node's JIT compiler took 0.6 to 0.8 cores. `edb8f5d`, which moves readers
gradually before a node stops, came before `cc679e6`.

## Small machines

Three nodes share one core, and 5% of the machines are suspended.

| Machines | Commit and JVM | Appends/s per machine | Idle machine | Loaded machine | p99 before the loss | Worst window |
| --- | --- | --- | --- | --- | --- | --- |
| 100 | `8fdd98f`, ZGC and C2 | 60 | 34 to 45% | 77 to 99% | 162 to 346 ms | 1,581 ms |
| 100 | `8fdd98f`, serial and C1 | 40 | 29% | 42 to 58% | 89 to 183 ms | 1,761 ms |
| 100 | `2fa035f`, serial and C1 | 36 | 16% | | 54 to 169 ms | 762 ms |
| 1,000 | `f41c25d`, serial and C1 | 24 | 18% | 42% | 45 to 334 ms | 565 ms |

The window of the loss looked like any other. The worst came with the repair: its snapshots, leadership transfers and
splits. The latencies are those of one generator, except in the third row.

Every pair of peers exchanged 20 heartbeats/s. A node has at least six peers in a large cluster, but leads only two of
them, and only a leader's silence must be noticed without a request. With one heartbeat per second on the other links
(`2fa035f`), an idle node went from 4.4% of a core to 3.0% at the same age, and to 2.3% a minute later. Three nodes gain
nothing, because each leads both others.

An idle node with default options takes 3.4% of a four-core VM's core after two minutes: 1.6 on the shard loop for 81
wake-ups/s, 0.7 in ZGC's director thread, 0.7 in the JIT compiler and 0.2 in the watchdog. Reaching 1% needs another
collector and groups that stop ticking when idle. Neither was built. [idle-cpu.md](idle-cpu.md) has the later changes.

In one run, a machine could reach only half of the others during the founding. Shards on it did not start, because a
starting replica waits for all members. After the machine was replaced by an empty one, the cluster settled with no
command but the start of its nodes.

### The runs of release 0.1.0

| | 100 machines | 1,000 machines |
| --- | --- | --- |
| From the first process start until all are ready | 35 s (10 sampled machines) | 90 s |
| Offered load | 3,600 appends/s, 600 readers | 24,000 appends/s, 4,000 readers |
| CPU of the node that leads the controller: idle, under load | Not examined | 0.03, 0.07 cores; the median node has 0.03, 0.06 |
| The same during the repair, highest 5 s | Not examined | 0.30 cores |
| Commit visibility p99 in the windows before the loss | 72 to 198 ms | 45 to 334 ms, median 69 |
| The same in the window of the loss | 122 ms | 90 ms |
| Worst window, during the repair | 352 ms | 565 ms |
| From the loss until all replicas are rebuilt, with the delay | 33 s | 41 s |

The runs on 100 and 1,000 real machines had 3 and 20 four-core machines among them, each of which also ran a part of `many-machines.toml` with `appends_per_s = 1200`.

## The controller's work in the simulation

`epochstream simulate-scale --machines N` runs production nodes, three per machine, in virtual time under checked load, with a
repair delay of 5 s. Each cell gives the controller's requests / planning steps / committed records, and then the phase's virtual time.

| Phase | 10 machines | 100 machines | 1,000 machines |
| --- | --- | --- | --- |
| Start | 0 / 121 / 0 | 0 / 1,201 / 0 | 0 / 12,001 / 0 |
| Steady for 10 s | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 |
| Grow by 10% | 29 / 198 / 30, 14 s | 70 / 1,571 / 308, 18 s | 2,293 / 15,088 / 3,512, 22 s |
| Lose a random 5%, at least one | 21 / 308 / 56, 22 s | 88 / 1,148 / 163, 22 s | 586 / 12,708 / 1,668, 28 s |
| They return | 3 / 161 / 30, 16 s | 15 / 631 / 123, 16 s | 158 / 6,931 / 1,251, 20 s |

At 1,000 machines, 42 of 6,604 shards lost their majority, and recovered when their machines returned. That run takes 23 minutes, with
`JAVA_OPTS="-Xmx24g -XX:+UseParallelGC -XX:+UseCompactObjectHeaders"`.

The simulation also reports the highest figures of any node, 70 s after the load has ended:

| An idle node | 10 machines | 100 machines | 1,000 machines |
| --- | --- | --- | --- |
| Connections | 26 | 20 | 23 |
| Frames sent per second | 142 | 134 | 155 |
| Payload bytes sent per second | 3,458 | 3,446 | 3,999 |

The manual's columns for 10 and 100 machines were measured again at `7e3e369c`, and every promise held. The last phase on 100 printed -2 log entries and records, for an unknown reason.
A run on 1,000 at `01001fbf` was stopped after 26 minutes on a busy host, still in the growth phase: its old generation was 99% full, and full collections had taken 448 s. The command measures no latency.

`ControllerProcessesTest` checks repair, splits for size and rate, and service without the controller on real processes.
It needs `-Depochstream.largeTests=true`. On one 32-vCPU host, 100 node processes with 96 MB heaps settled in 31 s.

## Commits of the manual's figures

| Section of [Scale](../docs/scale.md) | Commit |
| --- | --- |
| Throughput | `e4d4e38` for the table, and `ccefe62d` |
| One slow node | See [slow-nodes.md](slow-nodes.md#measurements) |
| Growth, shrinking and a rolling restart | `07f67ff`; the splits at `ff5fe6a` |
| Many small machines | See [1,000 machines](thousand-machines.md). The runs above: 100 machines at `447c118`, with their start at `8fdd98f`; 1,000 machines at `f41c25d` |
| The controller's work | `7e3e369c`; 1,000 machines at `64f80590` |
| An idle node | `c67eed5c` and `3aa4b4d0` |

## Open

- [Pacing](change-pacing.md) brought a repair on 100 one-core machines under 500 ms, and was not run on 1,000. At 1,000 machines a leadership transfer took 36 ms at the median and
  120 ms at p90, but up to 2.4 s. The slow ones that were examined had needed a second election.
- The generators' files of the run on 1,000 machines were lost, except for their verdicts and one progress log. Of the other
  19 generators, six held both of the workload's limits and 13 missed one.
