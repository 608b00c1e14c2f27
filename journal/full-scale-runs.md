# Saltgrove at scale 1 on separate machines

## Problem

One machine cannot run the servers and a generator for 3 million streams, 150,000 SSE connections and 6,250 clients.

## Method

The virtual machines had AMD EPYC processors, one node each, tokens on and no core quota. Their network was a tunnel in
user space, with an idle round trip of 2 to 4 ms, which used the machines' own cores. Each generator machine ran

```sh
epochstream bench WORKLOAD --url $NODES --part $I/$N --threads 2 --start-at $T --samples part-$I.json [--event-hosts A,B,C]
```

and `bench --merge` combined the parts. The workload files were unchanged. Faults were injected from outside, on machines
chosen beforehand rather than the busiest. Each column is one run.

## First results

[Later runs](#with-steered-readers-at-ccefe62d) were valid.

**At scale 1 every answer was right and the load was carried, but both runs missed the latency limits and are invalid.**

| | `saltgrove.toml` | `saltgrove-faults.toml` | The same at `--scale 0.08` |
| --- | --- | --- | --- |
| Commit | `10b85e0` | `8c882a3` | The changes of `2f84335` |
| Servers; generators (machines × cores) | 96 × 4; 50 × 3 | 70 × 6; 45 × 5 | 6 × 8; 4 × 6 |
| Appends/s | 386,339 | 387,191 | 31,016 |
| Violations; goodput | 0; 1.00 | 0; 1.00 | 0; 1.00 |
| Streams read back; records checked | 3.02 million; 132 million | 3.05 million; 299 million | |
| Server cores: processes; machines | 74; 230 | 76; 201 | 6.5; 15.8 |
| Generator cores: processes; machines | 37; 102 | 40; 107 | 3.0; 7.7 |
| Commit visibility p50 | 199 ms | 228 ms | 22 ms |
| Steady p99 (limit 25 ms) | 1,155 ms | 840 ms | 54 ms |
| Worst window (limit 500 ms) | 2,867 ms | 3,211 ms | 428 ms |
| Provisional p99 (limit 100 ms) | 705 ms | 492 ms | 31 ms |
| Withdrawal p99 (limit 500 ms) | 647 ms | 1,884 ms | 43 ms |
| Unreported outcome (limit 12 s) | Over 15 s | 11.9 s | 3.2 s |
| Reader failover p99 (limit 10 s) | | Mismeasured | 7.7 s |
| Generator lag p99 (valid up to 5 ms) | 88 ms | 5.5 ms | 1.4 ms |

In the second run, the worker loss, the worker pause and the 20 s power loss came on time. The windows of the power loss,
at 672 to 774 ms, did not stand out. Through my scheduling error the server pause and the partition came 20 s late and
lasted about 1 s each, so **those two faults are not shown at scale 1**. The third run had all five at their times and
lengths. It missed only the steady limit. Its worst window was the first, before any fault; that of the power loss was 161 ms.

## The bottleneck is the tunnel

During the second run, 560 TCP handshakes from a generator to the servers took 29 ms at the median and 72 ms at p99. The
kernel answers those, so no node is involved. A commit needs about four and a half round trips to reach a reader. When the
worker loss cut the load to 40%, the median commit visibility fell from 229 to 36 ms.

I first tried 30 servers with 8 cores. The tunnel process was 82 to 98% of a core on each, the median round trip of their
connections was 24 to 1,114 ms, and I stopped the run after the warm-up with a p99 of 9 s. Three times the machines did not
cure it: the median was still 43 ms on 96. With more leaders, fewer appends and deliveries share a packet, which also
shows in the nodes' own cost of 195 µs per append, against about 70 µs with three to six nodes on one machine.

## What the runs found

- The resolver listed the 192 shards one after another, which took over 10 s at these round trips, so 19 of 917 lost outcomes
  and terminations were never seen in time. A pass now splits into concurrent ranges when the previous one's responses were
  slow. The median fell from 7.9 s in the first run to 3.1 s in the second, with none missing.
- 27 of 2,398 failover samples were infinite. A reader that was due to leave while its connection outlasted an outage counted
  as never recovered, even if it lacked nothing. That fits the two faults that did not happen, but I did not trace those
  readers. `2f84335` fixes it, and the third run had no infinite sample among 6,740.
- The generator's lag p99 was 242 ms in the window of the retry storm, where each thread closed about 4,000 sockets of lost workers
  at once. The closes are now spread out. That was not rerun at scale 1.

## What the tunnel carries

Between two machines, the tunnel carried 20,000 small round trips per second in each direction with a p99 of 7 to 15 ms on two or
four cores. It had 132 ms on one core. The one pair with eight cores had 97 ms, and lost over two cores to steal. With many peers it
costs far more per packet: about 1.3 cores for 21,000 packets/s. Its two processes took about half a core each, so the later runs use three-core machines.

Packets per second of one server, in and out, including bare TCP acknowledgements:

| Servers | Appends/s per server | Workers | Gateway subscriptions | Raft peers | SSE |
| --- | --- | --- | --- | --- | --- |
| 40 | 2,350 | 7,000 | 6,200 | 5,000 | 3,700 |
| 113 | 3,400 | 28,500 | 12,500 with the peers | | 5,600 |
| 113, with the probe fix, in the warm-up | 3,300 | 10,000 | 9,000 | 3,900 | 4,700 |

The guess that peer traffic grows with the cluster was wrong: a node has four busy links at either size. But nearly every append and
every delivery has a packet of its own, because each connection carries so little.

## Liveness probes

The second row has 2.6 worker frames per append. Whenever any request was 50 ms late, a client counted silence on all its connections,
and pinged each after a second. 6,250 clients with over 100 connections each thus added packets exactly when the network was slow. `e790fe9`
probes only the replicas of shards with late work. It also connects to three seeds at a time instead of all; that half was not measured.

Both runs used `cc679e6` on 113 servers and 82 generators with three cores each, with pre-touched 3 GiB heaps, and without the nine VMs
with the most steal. Generators ran at nice -10 with one thread. **Both missed the steady limits and are invalid.**

| | `saltgrove-faults.toml` | `saltgrove.toml`, with the probe fix |
| --- | --- | --- |
| Generators merged | 82 | 80; two missed the start and sent no load |
| Appends/s | 387,034 | 378,598 |
| Violations; goodput | 0; 1.00 | 0; 1.00 |
| Streams read back; records checked | 3.05 million; 299 million | 2.95 million; 127 million |
| Server cores: processes; machines | 59; 226 | 60; 222 |
| Generator cores: processes; machines | 37; 143 | 34; 124 |
| Median TCP round trip on one server | 25 ms | 15 ms |
| Commit visibility p50 | 147 ms | 62 ms |
| Steady p99 (limit 25 ms) | 770 ms | 241 ms |
| Worst window (limit 500 ms) | 2,638 ms | 293 ms |
| Provisional p99 (limit 100 ms) | 516 ms | 167 ms |
| Withdrawal p99 (limit 500 ms) | 2,589 ms | 124 ms |
| Unreported outcome (limit 12 s) | 9.2 s | 5.7 s |
| Reader failover p99 (limit 10 s) | 7.8 s | |
| Generator lag p99 (valid up to 5 ms) | 30 ms | 7.7 ms |

All five faults came within 3 s of their times. The worst windows were 2,638 ms for the retry storm, 1,475 around the power loss, 2,556 for the
pause and 2,605 for the partition. The windows before any fault had 635 to 688 ms, which is the figure to compare with the second run.
The fault run was not repeated with the fix.

A server had about 6,000 worker connections, so the [relay](worker-connections.md) did not bound them. It is used only once a node advises a
linger of 10 ms, which a lightly loaded node does not.

## With steered readers, at `ccefe62d`

All runs used `saltgrove-faults.toml` and [the method below](#runs-d-and-e), with the same code. Only the
machines and the generators' settings changed. Packets are those of the servers' network interfaces, including bare TCP acknowledgements.
Runs B and C were stopped once they had failed, so their latencies are the p99 of the median generator in its progress output. No run reported a violation.

| | A, scale 0.1 | B | C | D | E |
| --- | --- | --- | --- | --- | --- |
| Servers (machines × cores) | 4 × 4 | 64 × 4 | 80 × 4, 64 × 3 | 74 × 4, 54 × 3 | Those of D, with one drained |
| Generators | 6 × 3 | 96 × 3 | 88 × 3 | 128 × 4 | 125 of those of D |
| Measured time | 330 s | 60 s | 105 s | 330 s | 330 s |
| Appends/s | 39,060 | 375,000 | 377,000 | 388,417 | 387,741 |
| Steady commit p99 | 98 ms | 680 to 1,704 ms | 112 to 204 ms | 324 ms | 257 ms |
| Worst window | 639 ms | 22,680 ms | 307 ms; 6,783 in the worst generator | 639 ms | 465 ms |
| Window of the retry storm | 93 ms | 22,680 ms | The worst | 369 ms | 465 ms |
| Reader failover p99 | 8.1 s | | | 5.7 s | 4.1 s |
| Generator lag p99 | 1.8 ms | Not merged | Not merged | 2.4 ms | 1.8 ms |
| Packets per append: sent; received | 1.6; 2.0 | 3.2; 4.4 | 4.3; 5.1 | 3.9; 5.3 | 4.0; 5.1 |
| Packets/s of the median server, in and out | 35,000 | 44,000 | 24,000 | 28,000 | 28,000 |
| Server cores: processes; machines | 3.1; 8.3 | 47; 161 | 89; 306 | 73; 273 | 67; 270 |

A trial before A was stopped after 30 measured seconds to correct the packet counter. A trial before B missed `--start-at`: the preload on
cold nodes took 25 s, and the readers' first connects need 31 s more.

### Runs D and E

```sh
epochstream bench bench/workloads/saltgrove-faults.toml --url $NODES --part $I/$G --start-at $T --threads 1 \
  --steer-readers --event-hosts $A,$B,$C --samples part-$I.json
```

- The 128 servers were AMD EPYC VMs of unequal speed, 74 with four cores and 54 with three. Each ran one node with tokens and `JAVA_OPTS="-Xms4g -Xmx4g -XX:+AlwaysPreTouch"`.
- Each generator had a four-core VM and `GENERATOR_JAVA_OPTS="-Xms1g -XX:SoftMaxHeapSize=1g"`. Its thread ran at real-time priority on two of the CPUs.
- The network was a tunnel that used the machines' CPUs. Its cost per packet determined the number of machines.
- The power loss, the pause and the partition each hit one server that was chosen beforehand.

| Figure | Limit | 128 servers, 128 generators | 127 servers, 125 generators |
| --- | --- | --- | --- |
| Appends/s | | 388,000 | 388,000 |
| Commit visibility p99 in the worst window | 500 ms | 639 ms | **465 ms**, in the retry storm |
| Steady commit visibility p99 | 25 ms | 324 ms | 257 ms |
| Acknowledgement p99 | 50 ms | 202 ms | 167 ms |
| Provisional record p99 | 100 ms | 202 ms | 165 ms |
| Longest unreported outcome | 12 s | 16.3 s | 9.0 s |
| The failed machine's readers have caught up, p99 | 10 s | 5.7 s | 4.1 s |
| Cores used by the nodes; by their whole machines | | 73; 273 | 67; 270 |
| Packets per append that the servers sent; received | | 3.9; 5.3 | 4.0; 5.1 |

The packet counts are from `/proc/net/dev`, and include bare TCP acknowledgements. In a 5 s sample of `ss` on six servers, about 3.2 sent packets per append carried
data: 1.0 to workers, 0.7 to readers, 1.1 for relayed requests and 0.4 for replication.

### Where the slow windows waited

The evidence is the clients' and nodes' [late request](../docs/monitoring.md#late-requests) lines, which start at 1 s, and each machine's
steal time and retransmissions per second. Shorter waits were not traced.

- **A: probably another cluster.** The worst window was that of the power loss. A run of 6.7 million appends/s on 144 other VMs started 23 s before it, and A's p99
  had already risen from 60 to 219 ms. It returned to 46 ms after that run. The later runs had no other load beside them. The pause and the partition came 3 to 5 s late.
- **B: one saturated server.** The guess that fewer, busier nodes would do better was wrong at this size. The tunnel's two processes took 0.5 to 0.9 cores each.
  One VM then lost a core to steal, and 78% of the late request lines after the warm-up named it. Its log entries waited for seconds for a majority, and it shed no shard.
- **C: saturated generators.** In the retry storm 5,000 new workers connect. The late request lines came from 16 generators and named all
  servers about equally. The worst of those machines retransmitted 4,460 packets/s. C had already left out the six servers and eight generators with the most steal.
  For D, the generators got more machines, a fourth core, a heap of 1 GiB, and CPUs without the tunnel's busiest interrupts. The separate gains are unknown.
- **D: one server and one generator.** Three of 66 windows missed, from 225 to 240 s, with 557, 639 and 520 ms. In them, one server lost 1.1 of its three cores to steal and
  retransmitted 779 packets/s, where the median server had 8 over the run. It was named in more late request lines than any other. One generator lost 2.5 of its four cores, and
  had the only unreported outcome above 12 s, with 16.3 s. The windows of the power loss, the pause and the partition had 434, 371 and 356 ms.
- **E held 500 ms.** It reused the running nodes of D, with their data and compiled code. The slow server was drained, and the three generators with the most steal were left out.
  Other VMs were slow instead: a server lost 0.9 cores to steal, and a generator 2.0. That server was named in 208 of the 223 late request lines of the retry storm.
  So chance may explain the difference, and one pass in two runs shows no margin. 48 of the machines also had an idle node of another cluster.

In D and E, the partition took effect 2.8 and 1.3 s late, and a healed network returned up to 3.5 s late in E.

### Not fixed

- **Shedding did not move the shards of the slow servers in B and D.** It compares only loop utilization, which was not recorded here. The likely cause is that
  those machines lost their time in the network path, outside the node's loops. A leader's replication latency would show that.
- **The soft limit of 16 connections does not hold.** In B a server had 5,100 worker connections, or 52 per worker. By the code, a request that has waited 50 ms opens
  connections to all its replicas, and that wait includes the linger of 35 ms. Any open connection then carries attempts directly. Each carries about one append per second, so
  no two share a packet, and each frame gets a bare TCP acknowledgement. Workers caused 29,000 of that server's 42,000 packets/s.
- **The relay saves no packets.** It lingers for 3 ms on over 250 connections, so nearly every relayed append and its response have their own packets.
  That is the main reason why C and D have more packets per append than B.
- **The readers of a partitioned node** needed 5.8 s at p99 in D, against 2.9 s after the power loss and the pause. That includes the 2.8 s until the injected partition took effect.
