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

## A promised timeout, and a designated successor

**Built and measured, but not merged.** With both changes, simulation seed 246 fails: a resolver's long poll waits over 3.5 s on a leader that is starved for 2.6 s and resets
its connections twice. The watchdog keeps such a leader with the present detector too, so the changes probably only shift that seed's timing. Answering an overdue poll at once did not fix it.

Under load the timeout can reach 375 ms, because it grows with the delays of the follower's own loop. Those predict nothing about a leader
whose watchdog sends the heartbeats. In the new design, a leader with writes keeps the watchdog connected, starts it 15 ms after a late tick, and puts a timeout into each
frame: 75 ms plus four times the watchdog's own recent wake-up delay. Without writes, the earlier rule applies.

Elections also follow the voters' order, so one survivor could inherit every shard. In the new design, the leader designates successors by the loads in the followers' replies. The flag
travels in the pre-vote, so two followers agree on their order even if the designation has just changed.

| Change by itself, simulated | Before | After |
| --- | --- | --- |
| Promised timeout: until a successor serves, p50 and p99 of 200 seeds | 167, 179 ms | 92, 104 ms |
| The same after stalls of up to 80 ms in all loops | Not measured | 100, 105 ms |
| Designated successor: two shards, equal survivors | Not measured | One each |

On real processes they were measured only together with the [warm-up](leadership-balance.md#the-warm-up): Saltgrove at scale 0.12, three nodes with two CPUs, nine pauses of 2 s,
one run each, on a busy host. The generator lagged in the new run (p99 15 ms), which makes it invalid, and the runs were nine minutes apart.

| Version | Commit p99 of each pause's window, ms | Median |
| --- | --- | --- |
| Before | 1,016, 619, 444, 453, 399, 375, 309, 274, 406 | 406 |
| After | 375, 447, 136, 141, 178, 149, 381, 239, 186 | 186 |

The new run had no election between the pauses other than planned transfers.

### The seed that delayed it

`75467e12` withdrew both changes for a while, because in simulation seed 246 a resolver's long poll waited over 3.5 s on a starved leader whose connections were reset.
They had only shifted that seed. The leader held the poll for 2 s, and a starved leader adds up to 1.7 s to any request, so the sum could always exceed the bound. The hold is now 1 s,
and an overdue poll is answered at once. A script of that fault exceeded the bound in 16 of 20 seeds before, and in 4 of 150 after.

In those four the client switched to a follower and back, and each switch restarted the request at the slow leader. On Linux such a leader [resigns](cpu-starvation.md), but the simulation
gives nodes no scheduler statistics. `ResolverPollTest` supplies them, and its longest wait in 300 seeds was 2.7 s. The random simulation still runs without them.

## The stages of a failover

Ten pauses of the busiest node, with Saltgrove at scale 0.13 on three nodes with two CPUs. The host stole up to three of its 32 CPUs. Figures are ms from the pause, for the first of its shards.

| Stage | Least possible | Median | Range | Half load on six nodes, five faults |
| --- | --- | --- | --- | --- |
| A follower's timeout | 75 | 102 | 89 to 149 | 84 to 124 |
| A successor is elected | 77 | 117 | 99 to 179 | 106 to 136 |
| It serves | 79 | 124 | 103 to 184 | 114 to 141 |
| Readers have the commits that fell due 10 to 60 ms into the pause | 90 | 205 | 151 to 287 | 232 to 249 in three faults at 70% of that load; 359 to 552 for the shards of saturated nodes |

The least time is the promised timeout, a round trip each for the pre-vote, the vote and the first entry, an fsync for the last two, and then a prepare and a commit. The windows of the ten pauses had a
commit p99 of 47 to 141 ms, with a median of 95. Every change of leader between them was a return to the preferred voter.

An outage of D ms that hits a share f of the commits puts the p99 of a 5 s window at D - 50 / f. With a sixth of the shards on the failed node, an outage below 300 ms does not reach the p99 at all. The election is
therefore no longer worth shortening. The last stage is the largest, and is a lack of CPU: the successor takes the resent appends and the gateways' subscriptions while its loops are already 85 to 95% busy.

A follower now announces a new leader only after its first commit, which saves the clients a resend. Its gain was not measured. Not built, because each would save under 25 ms or affect under a sixteenth of the commits:
ticks at a fixed rate, a pre-vote that ends the other follower's wait, telling clients the successor beforehand, and a timeout below 300 ms for a client's relay.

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

## Details as of 0.4.0

- Followers start a pre-vote after `failureTimeout` plus the round-trip time. They wait up to 1.5 times `failureTimeout` longer if that node or their own loop was recently late.
- Within 1 s of a write, the timeout is half of `failureTimeout`, plus four times the recent wake-up delay of the leader's watchdog thread. The delays of the followers' loops do not lengthen it.
- Each frame says whether its recipient has timed out at the sender, so a node notices that its own frames are lost.
- A node sends a heartbeat every 50 ms to the followers of its groups, or every 25 ms while it has writes, and every second to its other peers.
- After 30 s without a write, it sends heartbeats only every 100 ms. An idle group therefore replaces a silent leader up to 150 ms later than a busy one, but still within about 400 ms.
