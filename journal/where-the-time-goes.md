# Where the time goes at full size

## Question

On 64 separate four-core servers, which stage of a commit and which machines take the time in `saltgrove-faults.toml` at scale 1? One host cannot
answer it: it carries half the load at most, has no network, and has too few nodes to show what grows with the cluster. A run at a tenth of the size rehearsed the method.

The rehearsal showed that every worker pings all its connections. A second run on the same machines therefore asked whether a client that keeps
16 connections, and reconnects instead of relaying, saves more packets and time than its connects cost on a real network.

The last two runs ask whether 64 servers hold 500 ms twice in a row once the generators keep up. Since run C, leaders have an admission queue and a send thread, shedding has changed, and a client
closes its surplus connections sooner. One host has neither the bursts of steal nor the 64 leaders that these changes address. The only valid runs of this load had had 125 and 128 generators.

## The first table

Run A is `76d6eb91` with the new measurements. Run B followed on the same VMs with new data, and has the first version of the [connection pool](worker-connections.md#replace-the-least-recently-used-connection).
Each ran once, with all five faults and no machine left out. Both carried 387,000 appends/s, committed every scheduled record and read 3.05 million streams back without a violation.
**Both missed the limits, and both are invalid**: the generators' lag p99 was 9 and 14 ms, because 41 and 43 of their 96 VMs were over 5 ms behind.

| | Limit | A | B | Why the last were last, in A |
| --- | --- | --- | --- | --- |
| **Commit visibility, ms** | | | | |
| Steady p99; worst window | 11 | 3,572; 6,750 | 1,499; 3,228 | Slower machines, and those that inherited their shards |
| **One request in steady time: median / p99, ms** | | | | |
| `open`, until acknowledged | 5.6 | 54 / 1,810 | 41 / 918 | |
| Append, with up to 35 ms of linger | 5.6 | 90 / 2,089 | 68 / 868 | |
| `prepare`, from the scheduled completion | 5.6 | 55 / 2,376 | 34 / 827 | |
| `commit`, until acknowledged | 5.6 | 52 / 1,245 | 32 / 635 | |
| Delivery, from sending `commit` to the reader | 5.6 | 66 / 1,516 | 37 / 766 | |
| **Inside the leader: median / p99, ms** | | | | |
| A commit, from its arrival until it is readable | 3.6 | 30 / 887 | 18 / 363 | The rows below count entries, of which a slow leader has few |
| A log entry: queue for the next round | 0 | 3.9 / 47 | 3.6 / 22 | |
| Replication, with the follower's log | 3.6 | 20 / 237 | 13 / 142 | The mean was 28 ms on the median server, and 3,964 on the worst |
| Of that, the log's write and two fsyncs | 1.6 | 2.3 / 32 | 2.1 / 24 | The mean was 47 ms on the same server |
| Apply | 0 | under 0.25 / 0.9 | under 0.25 / 0.7 | |
| **Phases: half / 90% / all machines, s** | | | | |
| Start, until a node is ready | Not counted | 22 / 24 / 25 | 15 / 16 / 17 | Waiting for others: the founding needs all 64 |
| Preload of 3 million streams | 9.4 | 34 / 35 / 36 | 41 / 42 / 43 | Every generator waits for the slowest server, which later lost 1.9 cores to steal. In B one such server refused opens for 30 s |
| Warm-up | 0 | Never | Never | Nearly every window of the run missed 500 ms, with or without a fault |
| Recovery from the loss of workers, their pause and the three server faults | 0 | Never | Never | The same. The worst window of the retry storm had 6,750 and 1,974 ms, of the power loss 3,228 and 795, of the pause 4,014 and 1,761, and of the partition 3,441 and 770 |
| Readers' failover after the power loss | 2.75 | 5.2 / 7.9 / 12.8 | 3.2 / 3.5 / 3.8 | The fault, then the same slow servers |
| After the pause | 2.75 | 7.1 / 8.3 / 9.4 | 3.0 / 3.4 / 4.5 | The same |
| After the partition | 2.2 | 9.0 / 9.4 / 9.8 | 4.0 / 4.1 / 4.4 | The same, and the partition was complete only 3.6 and 1.6 s after its time |
| Drain and read-back | 4.0 | 35 / 35 / 36 | 18 / 18 / 22 | Waiting for others: in A the drain waited for late commits. The last generator of B lost 2.0 cores to steal |
| **The servers' 256 cores up to the 90%: preload / load / read-back, %** | | | | |
| Computing: the nodes' user time | 4 under load | 21 / 10 / 10 | 21 / 11 / 16 | |
| Sending: the kernel time of their event loops | Included above | 4 / 6 / 5 | 5 / 6 / 5 | |
| Sending: the tunnel and the kernel's workers | 0 | 26 / 39 / 30 | 29 / 38 / 25 | |
| Disk: the other threads' kernel time, and I/O wait | | 4 / 5 / 4 | 4 / 6 / 8 | |
| Waiting for the hypervisor (steal) | 0 | 11 / 14 / 13 | 15 / 14 / 13 | 0.4 cores on the median server, 1.2 at p90 and 2.6 on the worst |
| Idle, waiting for input | | 33 / 25 / 37 | 27 / 28 / 35 | |
| **Under load** | | | | |
| A shard loop: running; runnable without a CPU, % | | 17; 31 | 19; 28 | The tunnel has a higher priority |
| An I/O loop, % | | 18; 26 | 17; 23 | |
| The generators' 384 cores: computing, sending, steal, idle, % | | 8, 32, 14, 48 | 8, 29, 15, 50 | |
| Data packets per append to workers, readers, nodes | 0.33, 0.58, 0 | 1.76, 0.70, 0.18 | 1.00, 0.72, 0.26 | Pings of unused connections were about 0.8 |
| All packets per append, in and out | | 7.8 | 5.9 | |
| Connections per worker | 16 | 60 | 19 | |

### How the limits were counted

- **A request** needs a round trip to the leader, one to a follower, and a log sync. The idle network has 2 ms, and the fastest server synced in 1.6 ms. A visible commit is two such requests.
  The load has a fixed schedule, so its 390 s cannot shrink.
- **Preload and read-back** divide the nodes' own CPU time in that phase, 2,412 and 1,029 core-seconds, by 256 cores. The load's 4% is the [roofline](../docs/performance.md#roofline) of 26 µs per append.
- **A reader's failover** is bounded by its keep-alive timeout, and in a partition by the time after which the isolated node ends its tails.

### What it says

**The machines mostly waited, and the tail is a few machines.** The median commit takes 11 times the limit, and the p99 takes 300 times. The disk and the state machine hardly count.

1. **Packets.** The nodes' own work was 18% of the cores, and the tunnel that carries their packets took 39%. A loop waited for a CPU for longer than it ran, and a round trip between nodes took about 17 ms
   instead of 2. A quarter fewer packets in B halved the median and the p99. Bare TCP acknowledgements and handshakes are now 44% of all packets.
2. **Slow machines keep their readers, and their shards overload the next machine.** Seven of the 64 servers lost over 1.2 cores to steal. They did shed their shards, but the three servers that the late request
   lines named most, in 41% of them, had little steal. They led 2.7 to 4.5 shards instead of 2, at up to 70,000 packets/s, while their loops were under 50% busy. So utilization showed neither
   who was slow nor who had room.
3. **Shedding flapped.** Nodes resigned 563 times in A and 339 times in B because their shard loop waited for a CPU, which on these VMs is normal.

## The second table

Run C is `0042cecb` with the [congestion level](packet-pressure.md). Beyond B it has the [shedding of slow nodes](slow-nodes.md), huge pages and other changes, so their separate gains are unknown. It ran once, on
other VMs with about the same steal. It carried 387,000 appends/s without a violation. **It missed 500 ms in 8 of 66 windows, and is invalid**: the generators' lag p99 was 17 ms.

| | Limit | C | Why the last were last |
| --- | --- | --- | --- |
| **Commit visibility:** median; steady p99; worst window, ms | 11 | 44; 365; 1,278 | In each of the eight windows, some server lost over two cores to steal, and some generator about as many |
| **One request in steady time: median / p99, ms** | | | |
| `open` | 5.6 | 29 / 276 | It often needs a new connection |
| Append | 5.6 | 58 / 311 | Includes the merge window |
| `prepare`; `commit`; delivery | 5.6 each | 22 / 223; 21 / 143; 23 / 161 | `prepare` includes the generator's lag |
| **Inside the leader: median / p99, ms** | | | |
| A commit, from its arrival until it is readable | 3.6 | 12 / 63 | |
| Queue; replication; the log's sync within it; apply | 0; 3.6; 1.6; 0 | 3.5 / 9.9; 8.7 / 46; 1.8 / 19; under 0.25 / 0.4 | |
| **Phases: half / 90% / all machines, s** | | | |
| Start | Not counted | 17 / 18 / 20 | Waiting for others |
| Preload | 6.7 | 18 / 19 / 44 | A slower generator, which lost 1.6 cores to steal and had a lag p99 of 672 ms |
| Warm-up | 0 | 20 / 48 / 60 | The same generator |
| Recovery from the loss of workers, whose retries come after 10 s | 0 | 32 / 34 / 40 | The same generator. The worst window had 807 ms |
| From their pause | 0 | 0 / 57 / 60 | A recovery counts any late commits until 30 s after the fault's end, also those of a slow machine |
| From the power loss | 0 | 0 / 32 / 50 | No window of the fault exceeded 393 ms |
| From the server's pause | 0 | 0 / 11 / 39 | 266 ms |
| From the partition | 0 | 35 / 45 / 45 | 426 ms |
| Readers' failover: power loss; pause; partition | 2.75; 2.75; 2.2 | 2.9 / 2.9 / 3.8; 2.9 / 3.0 / 3.1; 3.3 / 3.4 / 3.5 | The fault's timeout. The partition was complete 1.2 s late |
| Drain and read-back | 4.4 | 22 / 22 / 22 | No tail |
| **The servers' cores: preload / load / read-back, %** | | | |
| Computing | 4 under load | 27 / 9 / 13 | |
| Sending: the event loops; the tunnel | | 4 / 5 / 5; 22 / 35 / 23 | |
| Disk | | 5 / 7 / 7 | |
| Waiting: steal; idle | | 11 / 13 / 12; 30 / 32 / 42 | |
| Data packets per append to workers, readers, nodes | 0.33, 0.58, 0 | 0.91, 0.62, 0.23 | Up to 0.21 more were on connections that closed between two samples |
| All packets per append; connections per worker | ; 16 | 5.2; 17 | The mean includes the workers that hold a resolver's lease |

The slow servers now lost their load: the one with the most steal led no shard, and kept 313 readers on average. The p99 of a commit inside its leader fell from 887 to 63 ms.

### What stands in the way

- **The generators.** 39 of 96 were over 5 ms behind, and the worst three 205 to 672 ms. With a p99 of 63 ms inside the leaders, most of the tail is now outside them, and these runs cannot divide it between the
  generators and the servers' sockets. A valid run needs generator machines with less steal.
- **The network's cost per packet** is still a third of the cores, and makes the median four times the limit. The congestion level averaged only 0.39, where appends do not merge yet.
- **Shedding still moves too much.** 51 of the 64 nodes were slow at some time, 512 times in all, and handed over 258 shards. Readers connected 813,000 times, against 449,000 in B.
  A machine whose steal comes in bursts looks healthy as soon as it has shed its load.

## The third table

Runs D and E are `7e3e369c`, consecutively on the same 64 servers, each with new processes and data and no server left out. No other run of this version was started. **Both are valid, and both missed 500 ms.**
Each carried 388,000 appends/s, committed every scheduled record and read 3.05 million streams back without a violation. The servers lost 9 to 10% to steal, against 13% in C, and the generators were better,
so the difference from C is not the code's gain alone. D and E have the same code, and their steady p99 differs by a factor of two.

| | Limit | D | E |
| --- | --- | --- | --- |
| Generators; their lag p99, ms; those over 5 ms | ; 5 | 136; 4.7; 34 | 122; 3.7; 28 |
| **Commit visibility, ms** | | | |
| Median; steady p99 | 11 | 38; 301 | 38; 146 |
| Worst window; windows over 500 ms, of 66 | 500; 0 | **958**; 6 | **926**; 4 |
| Worst window of the retry storm; the workers' pause | 500 | 958; 268 | 926; 251 |
| Of the power loss; the server's pause; the partition | 500 | 175; 303; 831 | 281; 147; 659 |
| Shards that those three servers led | | 3; **0**; 4 | 1; 2; 2 |
| **One request in steady time: median / p99, ms** | | | |
| `open` | 5.6 | 25 / 211 | 23 / 113 |
| Append | 5.6 | 55 / 281 | 51 / 238 |
| `prepare`; `commit`; delivery | 5.6 each | 19 / 171; 18 / 116; 20 / 138 | 18 / 82; 17 / 64; 19 / 73 |
| **Inside the leader: median / p99, ms** | | | |
| A commit, from its arrival until it is readable | 3.6 | 9.8 / 67 | 9.7 / 47 |
| Queue; replication | 0; 3.6 | 3.5 / 9.9; 7.9 / 43 | 3.5 / 9.9; 7.9 / 37 |
| The log's sync within replication; apply | 1.6; 0 | 1.5 / 9.9; under 0.25 / 0.4 | 1.5 / 10; under 0.25 / 0.4 |
| **Phases: half / 90% / all machines, s** | | | |
| Start | Not counted | 15 / 15 / 16 | 15 / 16 / 18 |
| Preload | 5.6 and 7.2 | 16 / 17 / 24 | 22 / 23 / 25 |
| Warm-up | 0 | 46 / 47 / 58 | 55 / 60 / 60 |
| Recovery from the loss of workers; their pause | 0 | 18 / 35 / 40; 23 / 51 / 56 | 20 / 21 / 27; 36 / 39 / 60 |
| From the power loss; the server's pause | 0 | 0 / 0 / 46; 0 / 16 / 40 | 0 / 2 / 12; 0 / 0 / 22 |
| From the partition | 0 | 33 / 38 / 43 | 13 / 24 / 42 |
| Readers' failover: power loss; pause | 2.75 | 2.8 / 2.9 / 3.0; 2.8 / 2.9 / 3.4 | 2.8 / 2.9 / 3.0; 2.8 / 2.9 / 2.9 |
| After the partition, which was complete 1.8 and 2.1 s late | 2.2 | 3.7 / 3.9 / 4.0 | 4.0 / 4.2 / 4.9 |
| Drain and read-back | 4.0 and 3.4 | 19 / 19 / 20 | 15 / 15 / 15 |
| **The servers' cores: preload / load / read-back, %** | | | |
| Computing | 4 under load | 30 / 9 / 11 | 23 / 9 / 13 |
| Sending: the event loops and the send thread; the tunnel | | 4 / 5 / 4; 23 / 36 / 25 | 4 / 5 / 5; 23 / 36 / 28 |
| Disk | | 4 / 5 / 6 | 4 / 6 / 7 |
| Waiting: steal; idle | | 10 / 9 / 9; 27 / 37 / 45 | 10 / 10 / 5; 37 / 37 / 42 |
| **Under load** | | | |
| Data packets per append to workers, readers, nodes | 0.33, 0.58, 0 | 0.96, 0.62, 0.22 | 0.96, 0.64, 0.22 |
| All packets per append; connections per worker | ; 16 | 5.3; 17.8 | 5.2; 17.6 |
| Verdicts that a node is slow, with the warm-up. By the same count C had 497 | | 283, on 53 nodes | 224, on 45 nodes |
| Shards that slow nodes handed over; all new leaders. C had 251 and 383 | | 224; 358 | 151; 241 |
| Readers' connects | | 765,000 | 662,000 |

### What stands in the way now

The evidence is the clients' late request lines, which start at 1 s, and the machines' samples, which average over 5 s. No window was traced.

1. **Shedding concentrates the load.** On average 15 of the 64 servers led no shard, and about a sixth led four or more. In seven of the ten missed windows, the server that the late lines named most led three to six,
   and in eight it lost at most 0.7 cores to steal. In the storm of D, one went from two shards to six, retransmitted 208 packets/s, and then shed four. That is the second finding of run A again.
   A successor is chosen by its loop's utilization, which hardly shows this load. A bound on its packets or its congestion level was not tried.

   | Shards led, in E: the median sample | 0 | 2 | 3 | 4 | 5 or more |
   | --- | --- | --- | --- | --- | --- |
   | Packets/s, in and out | 7,000 | 36,000 | 45,000 | 50,000 | 55,000 |
   | Loop utilization | 0.16 | 0.24 | 0.29 | 0.28 | 0.30 |
   | Congestion level | 0 | 0 | 0.2 | 0.6 | 0.8 |

2. **Most verdicts are right, but short.** In 78 and 88% of them the machine lost over a core to steal. The median one lasted 1 s, so a shard often moves as the burst ends. Verdicts fell by 43 and 55% since C,
   but moves fell by only 11 and 40%, with less steal. Whether fewer moves would lower the p99 is unknown: no run had shedding off.
3. **The retry storm and the partition leave no margin.** They had the two worst windows of both runs. In the worst of E, 75% of the late lines named one server, which lost 1.6 cores and shed its shards in the window's last 1.4 s.
4. **Packets cost what they did.** The tunnel still takes 36% of the cores, and a round trip between nodes 19 ms instead of 2.
5. **The mean of connections did not fall.** Closing the surplus sooner was the wrong guess for the 17 of run C. Each generator has its own group of resolvers, whose lease holders exceed the limit,
   and the mean follows the number of generators: 17.1 with 96, 17.6 with 122 and 17.8 with 136. The samples do not count by worker, so that cause is not shown.

## Method

The VMs had AMD EPYC processors, Temurin 25, 16 GiB and a tunnelled network, whose processes use the VM's own cores. 64 ran one node each, with tokens and
`JAVA_OPTS="-Xms4g -Xmx4g -XX:+AlwaysPreTouch"`, founded with `cluster init --nodes 64`. 96 ran one generator thread each, with `GENERATOR_JAVA_OPTS="-Xms1g -XX:SoftMaxHeapSize=1g"`. 15 s into the
warm-up, `chrt -f -p 10` gave that thread real-time priority. [Workloads](../docs/workloads.md#several-generator-machines) has the commands, with `--steer-readers --threads 1`.
`--start-at` needs 90 s from the launch. A run holds the machines for 11 minutes.

D and E had 160 VMs for generators. 24 were left out after 12 s of timing 1 ms sleeps, and for E also the 14 whose lag p99 had exceeded 12 ms in D. The generator's thread was also pinned to the two CPUs
without the tunnel's interrupts. The separate gains of the number, the selection and the pinning are unknown. The two runs held 224 VMs for 25 minutes.

The faults hit three servers that were chosen beforehand, not the busiest. A timer on the machine sent SIGSTOP, within 50 ms of the schedule. The power loss then dropped the unsynced writes and
restarted the node after 20 s. The partition cut one server off from the other 63.

| Rows | Source |
| --- | --- |
| Requests and phases | `latencies`, `windows` and `phases` of the merged report. The machines of a phase are the generators, except for the start |
| Inside the leader | The nodes' histograms, over all 330 s, interpolated in buckets that are 2 to 2.5 times apart |
| Shares, packets and connections | `bench/summarize-machines` for each phase's time range. Shares come from two kernel counters, so they sum to 98 to 102%. The sampler itself took 2 to 4% of a server |
| Why | Its machine with the highest value of each figure, and the [late request](../docs/monitoring.md#late-requests) lines by the node that they name |

The sampler reads each connection every 5 s, so it misses the last packets of one that closes. The interface counted 0.09 more sent packets per append than the connections in A, and 0.20 in B, handshakes included.
