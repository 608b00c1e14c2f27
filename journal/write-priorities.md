# The order and cost of an I/O loop's socket calls

## Problem

At Saltgrove scale 0.25 on three nodes of two CPUs, `7ddf161` took 55 µs per append and had a commit p99 of 43 ms.
`perf stat` counted the calls of one node, at 29,000 appends/s, on a shared machine:

| Thread | Call | Per second | Per append | µs each, from the profile |
| --- | --- | --- | --- | --- |
| I/O loop | Receive | 22,200 | 0.76 | 2 |
| | Send, about 55% acknowledgements and 45% events | 38,600 | 1.33 | 10 to 13 |
| | Packets, with the readers' TCP acknowledgements | 59,100 | 2.04 | |
| | Poll | 340 | 0.012 | |
| | Write to an eventfd | 210 | 0.007 | |
| Shard loop | Send to and receive from peers | 2,400 | 0.08 | |
| | Context switch | 1,940 | 0.07 | |
| Log | Write and fsync | 356 | 0.012 | 170 |
| | Context switch | 1,330 | 0.05 | |

The guess that wake-ups dominate was wrong at this load. The I/O loop was 88% busy and polled only every 3 ms, because it
wrote everything that was due first. A commit passes through an I/O loop five times.

## Roofline

A worker sends 19 appends/s to each node, and each needs an acknowledgement within 50 ms. Even a 38 ms linger leaves 0.6
frames per append. Most provisional events are 90 ms or more apart and cannot share a write, which leaves 0.5 writes. That is
about 15 µs per append in the kernel, against 17 measured. The kernel's profile is flat, and looks like cache misses on
cold sockets. On loopback the sender also pays for the receiver's TCP input, about half of a send.

The goal of 30 µs would therefore leave 15 µs for everything else, which now takes 35.

## Changes

A temporary patch timed the stages of every fourth stream's commits, from `prepare` to the reader's socket, and switched
settings every 5 s. Each figure pools or lists two windows of one run.

| Change | Without | With | Machine |
| --- | --- | --- | --- |
| One scheduler with priorities for sessions and event streams, which polls every 0.25 ms (`9693d25`) | p50 26, p99 114 ms | p50 10, p99 38 ms | Shared |
| Requests do not wake a shard loop whose timer is due within 2 ms (`9693d25`) | Shard loops 1.19, 1.17 cores | 1.11, 1.11 | Shared |
| Frames bypass Netty's pipeline in both directions (`9693d25`, `94269ed`) | I/O loops 2.72, 2.63 cores | 2.33, 2.38 | Quiet |
| Linger 31 instead of 25 ms, and provisional delay 45 instead of 20 ms (`97cbb2a`) | I/O loops 2.51, 2.51 cores | 2.33, 2.38 | Quiet |
| Half the [interval between rounds](group-commit-pacing.md) | p50 10.4 ms | 7.4 ms, for 0.15 cores more | Shared |

The first row's "without" had slices of 100 ms and lacked the second and third change, so it was worse than `7ddf161`. The
second row's also polled after every round of writes.

With a 25 ms linger, a stream's tokens arrive in groups 35 ms apart, so the former delay of 20 ms rarely saved a write. The
final values are 30 and 40 ms, because the p99 values came too close to their limits. Until `a70d1f1`, the event that ended
a delay put its write in the slowest queue; that fix was not measured alone.

[A reserved CPU and staggered checkpoints](cpu-reservation.md) removed most of the remaining tail. A commit's stages then
took, on the quiet machine:

| Stage | Times | p50, ms | p99, ms |
| --- | --- | --- | --- |
| Client to I/O loop | 2 | 0.5 | 1.3 |
| Replication and apply | 2 | 2.7 | 9.1 |
| Shard loop to I/O loop | 1 | 0.4 | 2.0 |
| Shard loop to the reader's gateway | 1 | 0.9 | 3.4 |
| Write to the reader | 1 | 0.1 | 0.6 |
| All, with the hand-offs to the shard loop and the reply to the client | | 9.3 | 25.5 |

## What did not work

**io_uring.** A C program answered 15,000 messages per second on 8,000 loopback connections, polling every millisecond. Three
alternating runs on a shared machine, in µs per receive and send:

| Variant | µs |
| --- | --- |
| epoll | 17.7, 16.2, 17.8 |
| io_uring with multishot receives, one submission per poll and deferred task work | 18.4, 18.3, 18.9 |
| epoll with Reno instead of BBR | 16.9, 18.6, 18.5 |

The io_uring runs counted 9% fewer receives for an unknown reason, so per message sent they equal epoll. The cost is in TCP,
not in entering the kernel. Netty's transport was therefore not tried.

**A third of the workers' sockets on the shard loop**, to balance the two CPUs. In one run without a reserved CPU, the p99
was 54 and 67 ms under two scheduling policies, against 27 and 77 ms. Only 0.1 cores left the I/O loops, so the patch may
not have moved what it should. It was not kept. One loop for everything would need 1.2 cores.

**Generational Shenandoah with huge pages** and a fixed heap. The loops took about 0.2 cores less, the collector 0.3 more,
and the p99 was 47 to 53 ms.
