# Larger commands on a saturated node

## Problem

`ingest.toml` held 400,000 appends/s on six cores, at 12 to 14 µs per append. Four times fenced Valkey needs about
6 µs, or 120 µs per attempt of 20 records. A warm node at 330,000 appends/s (`7ddf161`, a shared machine) had this profile:

| Work | Share | µs per attempt, on three nodes |
| --- | --- | --- |
| I/O loop: socket calls, decoding, responses, readers | 26% | 70 |
| The leader's check | 8% | 20 |
| The leader's apply | 7% | 18 |
| Two followers' apply | 12% | 32 |
| The rest of the shard loop: row encoding, peers | 12% | 33 |
| Store writes, RocksDB and row loads | 18% | 49 |
| Collector | 9% | 24 |
| Log and compiler | 7% | 18 |

The roofline of the bytes is small. Copying 2,400 bytes some 20 times at 10 GB/s takes 5 µs. The rest follows the
number of commands, frames and log entries. An attempt was nearly 23 commands, because its records are 25 ms apart, and the
[linger](client-batching.md) ends with the first outcome of *any* stream on the connection.

## Options

| Option | Verdict |
| --- | --- |
| Run a command once on the leader | Not built: at most 8%, for a second way to change state |
| Followers apply late, grouped by stream | Not built: at most 12%, and a failover would first apply half a second of log |
| Stream state in flat arrays | Not built. Prefetching and the collector, which it would shrink, are about a quarter of a node afterwards |
| Generational Shenandoah with huge pages and a 3 GB heap | 5.2 to 5.5 cores at 700,000 appends/s, where ZGC took 4.7 to 5.2. One run each, shared machine |
| Fewer and larger commands, frames and entries | Chosen: it shrinks the first five rows together |

A node advises a *merge window*. A client then holds a small append outside its send queue, until the window ends or its
stream has another command. At 200 ms, an attempt has about three appends.

The price is paid only above 70,000 records/s per node, or 42,000 if commits already take 100 ms. Acknowledgements and
provisional records are up to 200 ms later. A commit waits up to 50 ms for its frame and 10 ms in the node, and its response
up to 50 ms. `ingest.toml` limits only commit visibility, and the Valkey target stores each record by itself, so part of
the ratio between them is this trade. A client can refuse the window with a lower `linger`.

## Steps

A quiet 32-core VM, three nodes on six CPUs, 15 s of warm-up and 15 to 25 s measured. Each row is **one run** of a working
tree at about the named commit, with other changes in between. The checker reported no violation in any window.

| Commit | Change | Offered appends/s | Warm cores | Commit p99 per 5 s window, ms |
| --- | --- | --- | --- | --- |
| `0ac07d2` | Window from the command rate (`3e1e087`); [chained commits](shard-loop.md#commits-without-objects) | 650,000 | 5.6 to 5.7 | 8,782, 1,860, 1,532 |
| `b3dd873` | Window from the record rate; frames 25 to 50 ms apart | 700,000 | 4.0 to 4.3 | 7,864, 660, 184, 451 |
| `cc679e6` | The I/O loop collects requests for 10 ms | 700,000 | 3.2 to 3.9 | 160, 510, 148, 522 |
| | Also the collector and compactions at nice 8 | 700,000 | 3.4 to 3.7 | 137, 264, 346, 274 |
| `1293c20` | The window opens at once under overload; background threads at nice 10 | 850,000 | 4.4 to 4.8 | 5,734, 3,244, 193, 635 |

The three rows at 700,000 ran one build with a switch, so they show those two changes alone. We had taken the shard
loop's cost for a constant per command. It fell from 1.9 to 1.6 cores when entries grew.

The first controller, `3e1e087`, kept the rate of append *commands* under a target. It needed 2.5 s to open the window,
exactly when a cold node is slowest. It also could not tell a merged heavy load from a light one, so a fault at Saltgrove's
rates could have opened it. `b3dd873` replaced it with a function of the record rate, which merging does not change.

## What limited the rate next

[saturated-node.md](saturated-node.md) continues with these limits.

A warm cluster needs about 5.2 µs per append, and acknowledged 1.01 to 1.06 million appends/s for 5 s while it caught up.
Two things keep the passing rate lower.

- **The first ten seconds.** New nodes carry 550,000 to 770,000 appends/s while they [compile and grow their
  heaps](jit-warm-up.md). At 850,000 the backlog outlasts the warm-up by 10 s or more.
- **The disk.** Three logs and three stores write 760 bytes per append to one virtual disk. It took 1.1 GB/s at first, but
  in the third and fourth of four consecutive runs it was 97% busy at 500 to 575 MB/s. That is about 700,000 appends/s,
  and the nodes then used under four cores. A growing log also zero-filled each file before writing it, which `38a30d1`
  stops at high rates. Its gain was not measured.

On a shared machine, `38a30d1` failed at 550,000 appends/s through the same backlog. That run was invalid by generator lag.

At 850,000 appends/s, these did not remove the backlog, in one run each:

| Variant | Commit p99 at the end of the warm-up, s |
| --- | --- |
| None | 7.0 |
| Collecting requests for 24 ms | 6.9 |
| That, and limiting new attempts after 4 s of congestion instead of 0.8 s | 5.7 |
| 24 ms, no uncommon traps, and no reference count checks in Netty | 7.6. In another run, deoptimizations fell from about 230 to 70 per node |

## Thresholds in 0.4.0

| Advice | Grows while the loop receives | Up to |
| --- | --- | --- |
| Linger | Any requests, if its node is [busy](../docs/delays.md#budget) | 33 ms, and the delay that the client accepts |
| Frame interval | More than 5,000 frames per second with commands other than appends | The linger, and the mean time that a commit spends on the node. With a merge window, an eighth to a quarter of it |
| Merge window | More than its share of 70,000 records per second and node, counting at most ten per append. It is fully open at three times that, or once commits take 25 ms; from 42,000, once they take 100 ms | 200 ms, and the delay that the client accepts |

While the merge window is open, the loop also collects requests for a twentieth of it, which makes log entries larger.

| Message | Sent |
| --- | --- |
| Append | After the linger, merged with adjacent appends of its writer. At once after 250 ms of idleness, on `flush`, or when 256 KiB are queued |
| Append of up to 8 KiB, while the merge window exceeds the linger | Within the window, and not earlier for frames of other streams. Another command of its stream, 16 KiB of merged records, `flush` or a full buffer ends the wait |
| Any other request | At once, but no sooner than the frame interval after the connection's previous frame |
| Append acknowledgement | With the connection's last outstanding response, or within half the linger or the frame interval |
| Any other response | With the last outstanding response, or within the frame interval |
| Provisional records for a subscription | Within a third of the linger |
| Everything else | At the end of the event loop iteration |
