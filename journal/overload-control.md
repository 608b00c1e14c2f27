# Refusing overload early

## Problem

Admission was by bytes alone. A leader's budget held tens of thousands of small requests, and the queues in front of it
held more, so twice the capacity gave every attempt a latency of 14 s and growing. A follower's disk and memory did not
slow its leader at all.

## The signal

| Option | Result |
| --- | --- |
| Smaller byte budgets | Not built: the right size depends on the machine and the record size |
| The age of a leader's requests | Used, but it misses the time before a request reaches the leader |
| The lateness of a timer on each loop | Used. It covers task queues, long socket reads and a starved thread alike |

## The control law

An attempt's records arrive for seconds after its `open`, so a switch that admits everything or nothing overshoots. The
limit is a rate. The options ran in a fluid model of one queue at twice its capacity, with a fifth of an attempt's cost at
its start. Each cell is the share of the capacity used, and the largest delay after the first minute.

| Decrease, increase per 100 ms | Attempts of 0.1 s | 0.5 s | 2 s | 10 s |
| --- | --- | --- | --- | --- |
| 0.7, 1.15 | 97%, 102 ms | 72%, 196 ms | 59%, 138 ms | 99%, 84 ms |
| 0.85, 1.05 | 99%, 81 ms | 85%, 109 ms | 63%, 162 ms | 97%, 93 ms |
| 0.8, 1.05, doubling up to half the last congested rate (first version) | 97%, 78 ms | 90%, 109 ms | 85%, 239 ms | 100%, 68 ms |
| 0.8, 1.02, the same doubling | 98%, 65 ms | 85%, 73 ms | 91%, 70 ms | 98%, 64 ms |

The last row is steadier, but takes 2.5 times as long to lift a limit that an unrelated stall has caused.

That model had no pauses, and real nodes showed what it missed: on machines that were 70% busy, a limit that had once started
stayed far below the capacity. The limit fell to 80% of the attempts admitted in the last interval, and an interval that a
pause cut short had admitted almost none. Each pause thus reset the limit, and the backlog kept it alive. The limit now
starts from a smoothed rate and falls from its own value, by 15%, and only after three congested intervals in a row, of which
a pause of any length is one.

## The limiter alone made things worse

The first run had 5,000 four-record attempts per second on six cores of a shared machine, and twelve times as many for 10 s.

| Version | Appends/s in the 5 s windows after the burst |
| --- | --- |
| Limiter only | 2,900 to 31,500. The backlog never shrank |
| Limiter and client pacing | 30,000 to 48,600, until the backlog had drained |

Each refused attempt resent its `open`, its records and its `prepare` five times a second. The refusals kept the loops
congested, which kept the limit at its minimum, which kept the backlog. The client now holds the attempts for such a node
in one queue, and resends only a small window of opens.

## Followers

A node under pressure tells its peers. One full disk stops new records on that node's shards, because the replica must store
every entry and would otherwise crash. One busy follower is ignored for 30 s: it delays no commit, and throttling for a
replica that is catching up after a restart would turn a masked fault into a visible one. The cost is that a machine that is
permanently too slow, but not failed, sets the pace of its shards until an operator drains it.

## Two single runs

| Case | Result |
| --- | --- |
| 48,000 attempts/s for 5 s on six cores | `overload.toml`: on a shared 32-vCPU machine, open attempts had a provisional p99 of 360 ms, and latencies were normal 5 s after the burst |
| Terminations and lost commits during that burst | `overload-terminations.toml`: on a busy machine, all 931 end markers and lost outcomes arrived, the last after 15.6 s |

The burst also delays the generator, by 196 ms and 2.4 s at p99 in those two runs, so both count as invalid.
