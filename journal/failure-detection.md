# Failure detection

## Problem

A silent leader must be replaced well within 500 ms, an idle node must stay under 3% of a core whatever its
number of groups, and a busy machine must not cause elections.

## Choice

Heartbeats are per node, every 50 ms, and any frame counts as one. A follower trusts its leader while that
node is alive, so a leader that steps down says so. Silence is counted in ticks that the local loop ran, so a
local pause accuses nobody.

## What failed

The first version lengthened the 150 ms timeout only after the peer itself had been late. With
`saltgrove.toml` at scale 0.05, on a 32-core machine with a load average of 45, nodes stalled during
warm-up, and the six shards changed leader about 20 times in 25 s. Each node's first stall came without warning.

The timeout now also grows with the lateness of the local loop: by four times the delay, up to 225 ms, with a
half-life of 3.5 s. In a simulation where every node pauses for 40 to 100 ms each second and the leader
sometimes for 300 ms, leader changes fell from 19 to 0. The same workload then ran without an election, but
at a load average of about 30, so the two real runs are not comparable. The cost: under such load, a silent
leader is detected after up to 400 ms instead of 175 ms.

That reduced the elections under overload, and did not end them. At scale 0.12 on six contended cores (load average 43, commit
visibility p99 815 ms), one run had 12 leader changes after the first elections, and no violation.

## A watchdog thread

The cause was that the busiest thread sent the heartbeats. A longer timeout would slow every real failover, so the
heartbeats had to come from elsewhere.

| Option | Result |
| --- | --- |
| Move all peer connections to their own loop | Not built: two more thread hand-offs per commit |
| A permanent second connection per peer | Not built: doubles the idle connections and heartbeats |
| A thread that connects and sends only while the shard loop is over 60 ms late | Chosen |

It stops after 1 s, so a blocked loop is still replaced. A paused or partitioned process silences both threads. The cost: a
leader whose loop alone stalls for under a second is now waited for instead of replaced.

In `OverloadTest` the leader's loops wait up to 400 ms for the CPU. Without the watchdog it loses both of its groups within
3 s; with it, none in 90 s. On real processes, bursts of four to six times the capacity of six cores caused no election.
Those runs also had the event loops poll their sockets and timers every 2 ms, which was not measured by itself. A cluster that ran in the
idle scheduling class on a saturated machine, with latencies of seconds, still replaced a node's leaders twice in seven minutes.

The watchdog had a side effect. It hid the first second of a 2 s stall, so the peers took the second one for a scheduling
delay, and lengthened their timeout. A pause soon afterwards then missed the 250 ms limit of `FailoverTest`, which had been
given 30 s to settle in between. Since `72b676e` the detector adds up the whole stall, and the test has no settling time.

## Idle nodes

An idle node's ticks take 100 ms and count as 25. After one late tick, that delay and the allowance added up, and the audit
measured 540 ms until a commit was readable. The uncounted time now uses up the allowance. Counting it as silence was not built:
an idle leader's heartbeats are 100 ms apart, which would leave 50 ms of the timeout.

## Measured on real processes

Three nodes and six shards on that shared machine, with ten HTTP writers that append through a surviving
node. The figures are the slowest append in each of three faults, before the changes above. All 109,916
acknowledged appends were read back in order.

| Fault | Slowest append, ms |
| --- | --- |
| `SIGSTOP` | 226, 187, 171 |
| `SIGKILL` | 72, 92, 85 |
| `SIGKILL`, data directory erased | 119, 117, 73 |
| `SIGTERM` | 49, 66, 56 |

An idle node used 3.5 to 5% of a core between 15 and 35 s after its start, and 1.6 to 4.8% in the next two
minutes. The shard loop's part fell from 3.3% to between 1.3 and 1.8%, and the rest was the JIT compiler.
