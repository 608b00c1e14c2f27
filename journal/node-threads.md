# Threads and ports of a node

## Problem

A packet costs 10 to 15 µs of CPU, and applying an append far less. Sockets therefore need several cores before the
replicated state does. The same node code also has to run in a single-threaded simulation.

## Choice

One shard loop owns every replica of a node, its peer connections and its log. Several I/O loops own the client and HTTP
sockets, and exchange batches with it. A machine that needs more shard loops runs more nodes.

The alternative, a loop per subset of the shards, was not built. It would put a thread hand-off in front of the shared
log and each shared peer connection.

The HTTP gateway uses the Java client's routing channel, so resends and resubscription exist once. The price is an extra
encoding step for each HTTP request and subscription. It reaches its own node without a socket.

All protocols share one port, told apart by their first bytes, so a node has one address. A connection is moved to its
owning loop once, after those bytes.

## Wake-ups

At Saltgrove scale 0.05, the threads of three nodes slept 21,500 times a second, at about 30 µs of CPU for each sleep and
wake-up. A loaded I/O loop now keeps an interval between its polls, and waits outside the poll, where nothing wakes it.

| Poll interval | Node CPU with stub shards, µs per append | Prepare and commit p50, ms |
| --- | --- | --- |
| None | 34.3 | 10 |
| 0.5 ms | 28.3 | 12 |
| 1 ms | 25.6 | 14 |
| 2 ms | 23.2 | 16 |

Those are single runs on a shared machine. The choice is 0.5 ms. On `saltgrove.toml` at scale 0.1 it took 3.0 to 3.1 cores
against 3.45, and added 0.7 ms to the median commit. Pacing the shard loop too gained about 0.06 cores, and was dropped.

## The number of I/O loops

Single runs of `saltgrove.toml` on a 32-core machine that ran only these experiments.

| Scale | Nodes and CPUs | I/O loops per node | Cores in I/O loops | In shard loops |
| --- | --- | --- | --- | --- |
| 0.15 | 3 on 6 | 1 | 1.70 | 0.99 |
| | | 2 | 2.11 | 1.03 |
| 0.5 | 6 on 18 | 2 | 6.84 | 2.90 |
| | | 4 | 8.35 | 3.03 |

Each loop has its own wake-ups and its own connections to all nodes. Commit `efd9500` gave three quarters of the CPUs to
I/O loops, and `795ef9d` returned to half, rounded up.

One loop for sockets and shards together was not built: at scale 0.15 it would already need 0.9 of a core on each node.
At scale 0.25 a shard loop takes half a core for 29,000 leader appends/s, so it cannot serve the 133,000 of an 8-core
machine at full load. Such a machine runs three or four nodes, which its readers' sockets need anyway.

## Background threads

At scale 0.1 the nodes used 57% of their CPUs, yet the commit p99 was 58 ms. A timeline of CPU samples showed two causes.

The collector and the store's writer each took a whole CPU for 400 ms at a time, and the event loops queued on the other.
One run on a shared machine changed the scheduling every 15 s:

| Scheduling | Commit p99 of each 5 s window, ms |
| --- | --- |
| Default | 112, 76, 35 |
| Background threads at nice 10 | 57, 155 |
| Short time slices for the event loops | 71, 79, 93 |
| Both | 42, 34, 46, 35 |
| Background threads in the idle class | 27, 26, 24 |
| Idle class and short slices | 39, 25, 43 |

Short slices were the first guess, and did nothing alone. `BackgroundThreadGovernor` (`9ce3fcd`) used the idle class, and
left it while the threads starved. On the quiet machine the p99 was 18.7 and 18.8 ms with it, and 29.6 and 22.0 ms without.
It was [removed later](thread-governor.md).

Second, all shards encoded their write batches at the same moment, which filled the shard loop for 80 ms every 5 s on all
nodes. `BackgroundTaskQueue` now limits that work to about a quarter of the loop. Its gain was not measured by itself.

## What went wrong

Closing an I/O loop closed its sockets before the queued task that ended the tails had run, so readers saw truncated
responses at shutdown. The gateway now closes first, and the loop waits for that.

Overloaded nodes stopped one after another. Readers had taken all 20,000 file descriptors, so the store could not open a
file. `SocketLimit` now keeps a reserve. With the same load (scale 0.3 on three nodes and six CPUs, a shared machine) all nodes
survived with no violation. Their accept loops still took 1.25 cores, probably for refused readers that reconnected.
