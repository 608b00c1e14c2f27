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

## Results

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
