# The cost of a returning node

## Problem

In [the one valid run at half load](half-load-faults.md#the-whole-schedule-at-a326a130), five of the seven windows over 250 ms followed a node's return. A rolling restart had 2,076 ms. Nobody had traced them.

## Trace

Six nodes with two CPUs ran Saltgrove at scale 0.5 on 32-core AMD EPYC VMs with one virtual disk. The schedule was a power loss at 10 s for 20 s, a pause at 80 s for 10 s, and a partition at 130 s for 15 s.
A temporary patch timed each commit's stages and each file operation, and a script sampled the block device. Runs stopped before the read-back, and reported no violation.
Each row is a single run, and each letter is another VM. Figures are the commit p99 of the worst 5 s window of each kind, in ms.

| Run | Code | The VM's wait for its host, s | Failovers | Handovers | All shards slow |
| --- | --- | --- | --- | --- | --- |
| A1 | `1ab18708` | 53 | 126, 258, 62 | 119 | 172 |
| A2 | The same, with a rolling restart | 95 | | 164 | 432 |
| B1 | With both rejected designs below | 87 | 218, 236, 306 | 126 | 844 |
| C1 | The choice below, and the send thread | 23 | 160, 108, 189 | 148 | 94 |

It showed three causes.

**The disk slows while the logs grow.** The steady load writes 270 MB/s: 168 to the logs, 85 to record files and 5 to RocksDB. The logs recycle their files then, and no round was slow.
During an outage and for 60 s after it they grew instead, to about 4 GB per node. About every 35 s of that time, the device completed a third of its usual flushes for 2 to 7 s, and once for 25 s. All nodes' rounds then took 40 to 300 ms.
The period suggests the host's writeback of the newly written blocks, which a guest cannot observe. It did not follow the catch-up, the store's flushes or the return of readers. Deleting 2.8 GB of log in one second cost only 71 ms.

This also explains a run's 55 GiB: at the steady rate, about 33 GB are the three copies of the records, and the rest is mostly the extended logs.

**Clients replaced healthy connections at a handover.** A client [tests an idle connection](partition-healing.md) when its node becomes leader, and replaces it without a pong in 100 to 150 ms. A returned node is idle for all 3,125 workers, so all
pinged it while it announced itself to each. In four handovers, 750 to 1,025 workers reconnected, and the worst second had a p99 of 269 to 439 ms. With under 50 reconnects it had at most 233 ms, and mostly under 145.

**After a failover, requests wait in the sockets.** Successors served 105 to 170 ms after a fault, but the commits that had waited for them took until 250 to 470 ms. For 0.4 s, and again while the readers reconnected, polls returned their maximum of 128 sockets.
A request then spent about 30 ms in the node, and 50 to 100 ms before it. This is a lack of CPU, which the changes here do not address.

## Rejected designs

Both are in the history, just before "Remove the delayed push and the limits on optional disk writes".

| Design | Guess | Result |
| --- | --- | --- |
| No zero-filled segments above 8 MiB/s, and no [block copies](block-copies.md) within 30 s of a fast sync | They raised the writes to 560 MB/s, so the slow periods might feed themselves | Writes stayed at 270 to 410 MB/s, but the periods remained and were worse, on another VM. The number of distinct blocks is the same, and a growing file's sync needs more requests |
| Announce a new leader at once only to clients that wait, and to the others within the linger | 3,125 writes precede the first responses | Six faults alternated in one run. Waiting commits took a median of 300 to 468 ms with immediate announcements, and 290 to 399 with delayed ones. In B1 they took 317 to 422, against 254 to 354 in A1 |

## Choice

- A node asks each returned voter whether it has all committed entries, from 3 s after its return, and then stops extending its log (`OutageTracker`). The 60 s remain as a timeout.
  Using only a leader's view of its followers needs no message, but a follower would then lack the entries if it became leader during the catch-up.
- A client without unanswered messages first waits 150 ms for the new leader's announcement. Nothing of its own can be in TCP's backoff, so any frame proves the path. Otherwise it pings as before.

## Result

Run C1 had a worst window of 189 ms. It also had the send thread and another VM, so **the latency gain of each change by itself is unknown**. These effects are the changes' own:

| Change | Before | Run C1 |
| --- | --- | --- |
| The end of the log's growth | 44 GB of data after 185 s. Slow periods of the disk lasted up to 25 s | 26 GB, and about 2 s |
| The wait for the announcement | 746, 910 and 308 reconnects at the first handovers of B1 | None in six handovers |

The first handover after the restart still had a second with 241 ms, with a cold shard loop. The disk still slows while a voter is down or catches up.
The rolling restart was not measured again. All runs touched 64 GiB of the VM's memory beforehand, and none had the retry storm.
