# A queue at the leader, and credits instead of a rate

## Problem

Two of 10,000 simulation seeds had an `open` that waited over 3.5 s, and `OpenStarvationTest` had two expected failures. A leader refused whatever exceeded its capacity,
and the client resent it after a backoff, so nothing favored the oldest request. Each leader and each I/O loop also had its own `AttemptRateLimiter`.

To get more than two failures, we forced every seed to draw 24 workflows, a budget of 16 to 32 KiB and a disk latency of 14 to 20 ms.

| Version | Failed seeds |
| --- | --- |
| Before | 3 among seeds 1000 to 1009 |
| The leader holds opens, by age | At least 6 among 1000 to 1026, now mostly appends |
| It also holds appends, before opens | 4 of 30 |
| Each leader also has a reserve of memory | 0 of 340 |

**Our first guess, the lack of fairness, was not the main cause.** A trace of the budget showed leaders without any request in progress that were refused for seconds. Their node's followers
may fill the whole budget, whereas a leader is refused at 60 or 80%. A busy leader on another node thus starved them. The reserve was not tried without the queue.

## Design

| Part | Rule |
| --- | --- |
| `AdmissionQueue` | Holds a write for up to 200 ms. Records go first, and otherwise the earliest issue time, which a resend keeps. The session defers a held command's successors, as after a refusal, so the protocol is unchanged |
| The reserve | The larger of 32 KiB and an eighth of the budget divided by the node's replicas. It counts the leader's requests and its shard's unwritten changes |
| `AttemptCredits` | A finished attempt returns one credit, or half of one during congestion. That bounds the running attempts, whatever their duration, and needs no estimate of a rate |

The credits ran in a fluid model of one queue at twice its capacity. Each cell is the share of the capacity used, and the largest delay after 10 s.

| Rule | Attempts of 0.1 s | 0.5 s | 2 s | 10 s |
| --- | --- | --- | --- | --- |
| `AttemptRateLimiter` | 94%, 202 ms | 90%, 278 ms | 83%, 684 ms | 100%, 180 ms |
| **Half a credit** | 99%, 169 ms | 99%, 141 ms | 100%, 113 ms | 100%, 151 ms |
| 0.9 credits | 98%, 233 ms | 98%, 667 ms | 100%, 1,871 ms | 100%, 1,005 ms |

If outcomes do not wait in that queue, half a credit uses only 66 to 99%.

## Why `OpenPacer` stays

It is the only part that makes excess load free for the servers. These replacements were rejected by arithmetic, and not built:

| Option | Problem |
| --- | --- |
| The leader holds the whole backlog | 10 s at twice the capacity is 100,000 opens per node. They fill the connections' windows in front of commits, and expire after 3 s |
| A backoff that doubles, or a time to return | Each waiting open is resent about seven times in 30 s, which takes more than the tenth of the capacity that may be lost |
| A fixed window per client | One that suits a gateway is far too large for thousands of workers |

## Beyond the capacity

`overload-small.toml` offers 254,000 appends/s for 15 s to three nodes with one CPU each. It ran once on a quiet 32-core VM, without a violation. The run is invalid, because
the generator itself fell behind, and each latency includes that lag. Latencies are p99 values in ms.

| 5 s window | Burst | | | Backlog | | | | After it |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Appends/s, in thousands | 106 | 114 | 137 | 130 | 149 | 148 | 35 | 14 |
| Delivery of a prepared attempt's commit | 2,982 | 528 | 520 | 444 | 528 | 317 | 166 | 12 |
| Provisional records of attempts that were already open | 3,211 | 1,253 | 803 | 762 | 680 | 449 | 301 | 46 |
| The generator's lag | 774 | 881 | 408 | 177 | 214 | 89 | 29 | 1 |

**That misses both 500 ms and 90% of the capacity,** if the capacity is the best window's rate. The cluster was within its limits in the first window after the backlog.

The old and the new code also ran side by side on a busy host, with only the first JIT tier to halve the capacity. They did not differ beyond the noise: 61,000 to 87,000 appends/s
against 64,000 to 83,000, and a commit delivery of 680 to 1,290 ms against 730 to 1,300. The model's gain was thus not seen on real nodes.

A trace of one node shows why. Its task delay alternated between 20 and 150 ms, and so was rarely above 75 ms for two intervals in a row. The first limit lasted 0.9 s, and none followed in the next 6 s.
Meanwhile each pass of a commit through the loop cost about 50 ms. A late loop also ends its intervals late, so eight of them can take much longer than 800 ms.

When all 21,000 readers of Saltgrove at scale 0.14 reconnected within 1 s, commit delivery stayed at 38 ms, and the append rate did not fall. The worst window had 453 ms, with a
generator lag of 446. That was one run on a busy host.
