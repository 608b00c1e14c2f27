# A second thread for an I/O loop's sends

## Problem

At [half load](half-load-faults.md), each node's I/O loop is 85 to 95% busy without a fault, while its two CPUs are at 78%. A failure adds a fifth to the load, and 2,500 reconnects
for each survivor. Commits then wait in the loop's sockets and tasks.

## Profile

Five nodes with two CPUs each ran `saltgrove.toml --scale 0.33` with a fifth of its streams, on a shared Xeon VM with the data in memory. Figures are percentages of a node's CPU without the compiler,
from async-profiler on two nodes.

| I/O loop | Sends to readers | Sends to workers | Receives and decoding | Encoding events | Readers' connects | Relayed changes |
| --- | --- | --- | --- | --- | --- | --- |
| 51 | 16 | 12 | 6 | 3 | 3 | 0.4 |

We had assumed that half of the readers were relayed, at [16% more CPU](io-loop-cost.md#gateway-nodes). **Only 2% of the samples that delivered events belonged to relayed ones**, because [moves](reader-balancing.md) had
already placed the readers on replicas.

## Options

| Option | Assessment |
| --- | --- |
| Steer readers to replicas when they connect | Not built: by the profile, at most 1% is left to gain |
| A second I/O loop, or sockets on the shard loop | [Both lost earlier](event-loops.md#which-loop-serves-the-sockets). The division is static, and the second loop's commits compete with the shard loop |
| A cheaper reconnect | Not built. The profile is flat. Its largest parts are `accept`, the resume position's JSON and the query's parameters |
| **A thread that only makes system calls for deferrable output** | Chosen |

From pressure level 3, the loop encodes a provisional event or keep-alive as before, and queues up to 256 chunks for its `SendThread`. It sends the others itself, so the division follows the
spare CPU. The thread polls every 2 ms, so the loop pays for no wake-up. Its time counts as the loop's, so the pressure level and the delays stay as they were.

- **Order.** Before any other write, the loop takes the socket's queued chunk back. It never blocks for that: if the send is running, the thread requests the flush afterwards.
- **Descriptors.** A close waits for a running send of its own socket, because the number may then name another connection.
- **Limits.** TLS connections and HTTP/2 streams have no raw socket, and gain nothing.

## Resumes

A survivor's 2,500 readers time out between 0.55 and 2.75 s after a failure, four fifths of them in the last 1.5 s. At the guaranteed 1,000 resumes per second, the last then starts at 3.2 s, which
matches the measured p99 of 3.1 to 3.5 s. The rate is now 1,400. The two runs below had **3,146 ms at 1,000 and 2,802 ms at 1,400**, each over four pauses. A failover in 1 s still needs [keep-alives that cost 5 µs per append](reader-failover.md#options).

## A first version

Four nodes ran scale 0.34 on the same VM, which lost up to six cores to its host. The busiest node was paused for 5 s every 30 s, and the variant alternated. Figures are the p99 of each pause's
window, in ms. An asterisk marks a generator lag above 50 ms. The run is invalid by that lag, and had no violation.

| Variant | Commit visibility | Provisional record |
| --- | --- | --- |
| No send thread | 311, 188, 234\* | 494, 471, 367\* |
| Nice 10, with a yield after every 16 sends | 145, 76, 281\* | 354, 399, 461\* |

The yield was meant to let a woken loop run at once. It was a mistake: the thread then ran for 2 to 16% of the time and waited for 80%. We had also guessed that the second CPU is idle in a failure.
The survivors used 171 to 194% of one CPU in the busiest seconds, with up to 33% for recompilation and 19% for accepts. The thread therefore runs at nice 5, above the collector, the compiler and the store.

## At half load

Six nodes ran scale 0.5 with 40% of the streams on a quiet 32-core AMD VM, twice. Each run had four pauses of 5 s and four retry storms, and the variant changed before each. Both runs were valid and had
no violation. Figures are the p99 of each fault's worst window, in ms.

| Variant | Pauses: commit | Provisional | Storms: commit | Provisional |
| --- | --- | --- | --- | --- |
| No send thread | 295, 121, 114, 130 | 618, 387, 285, 424 | 38, 115 | 226, 305 |
| Send thread | | | 121, 65, 60 | 313, 182, 264 |
| Also a seventh of the loop for writes, instead of a third, while polls are full | 229, 770, 116, 99 | 532, 741, 344, 362 | 126, 110, 169 | 520, 385, 301 |

**These runs show no gain in the worst window.** Slow windows recurred about every 35 s with any variant, also between faults, and the 770 ms fell on that period. We suspect the virtual disk, but did not trace it.

The thread does give the loop slack. Under pressure the loop's CPU time fell from about 90% to between 62 and 85%, at about the same total, and the shard loop waited for its CPU about five points longer.
In a trace of six other short faults, the slow second of the reconnects mostly disappeared. The first 400 ms did not improve, because their wait moved to the shard loop.

## Choice

The thread stays, for that slack and for the first version's two undisturbed pairs, whose survivors carried a third more load. That evidence is weak. The shorter write slices gained nothing:
`068f39903` has them, and `286d8c42f` removes them.

On a host that took 14 of the VM's 32 cores, a run with the thread collapsed in its warm-up, and its compiler got a quarter of its usual time. No run without the thread had such a host.

## Not done

- On the quiet VM, writes to readers and to workers each took 18% of a node. The latter stay on the loop.
- None of this lowers the CPU per append, or the cost of a reconnect.
- The timeout of 300 ms for a silent relay concerns only workers beyond their connection limit. A relayed reader's subscription follows the new leader at once.
