# Reusing the objects of an append

## Problem

An append allocated 3,500 bytes over all replicas, against a target of 400. The payload's copies were 1,500 of them: the request, the leader's entry, two
followers' entries and the event. We assumed that fresh memory was a large part of the 11 µs that an append spent in Java on the loops.

## Method

Separate runs differ by more than these changes do. One cluster therefore ran a different build on each of its three nodes, so that all had the same load and the
same noise: `saltgrove.toml --scale 0.22`, with 30 s of async-profiler after 60 s of warm-up, on a busy machine. The table is from one such run, in µs per append.

| Stage | No reuse | Pools for calls, record buffers, operations and event buffers (`60b180a2`) | Also overlapping the I/O loop's first misses (`82f8db8f`) |
| --- | --- | --- | --- |
| Read and decode | 1.81 | 2.18 | 1.99 |
| Check and propose | 1.67 | 1.66 | 1.67 |
| Apply on three replicas | 3.08 | 3.43 | 3.17 |
| Hand off and acknowledge | 1.61 | 1.51 | 1.51 |
| Deliver, encode and frame events | 2.71 | 2.63 | 2.43 |
| **Sum** | **10.9** | **11.4** | **10.8** |
| Socket sends in the kernel, for comparison | 17.5 | 18.2 | 18.2 |

## Result

The assumption was wrong. The pools cut allocation by 650 bytes per append and saved no CPU. New objects are consecutive, so the hardware prefetches them. A pooled
object has left the cache by its next use, or was last read on the other loop's CPU. `2709d48e` removed the pool of calls, which was the slowest, and the only one whose
buffers crossed threads. The pools of operations and of event buffers stay.

The time goes to the first touch of each connection, reader and attempt, which is 50 to 150 ms old. One such miss took about 0.5 µs in the profile. The kernel's
sends are slow for the same reason.

Pooled log entries would save another 870 bytes, and were not built. They cross three threads, so they would probably be slower too, and a reuse too early would
corrupt records. The collector runs every 30 s whatever the allocation, and its 1.2 to 1.8 µs follow the live objects.

## The cost of a send

A throwaway C program sent 400 bytes to random ones of 12,000 loopback connections, in bursts of 100. Three copies ran on the same busy machine.

| Method | µs of the sender's CPU per send |
| --- | --- |
| `send`, on IPv6 or IPv4 sockets, with BBR or Reno | 17.1 to 18.6 |
| One `io_uring` submission per burst, with or without registered files | 15.6 to 16.9 |

A node paid about the same per send, and made 1.1 to 1.3 sends per append. Netty's `io_uring` transport was not tried, because it would lose the direct writes past the pipeline.

## Compiler settings

The same method compared JVM options. The figure is all CPU except the compiler's, divided by that of the sends. The first two variants saturated their node,
which then sent less, so their ratios overstate the loss.

| Options | Ratio | Default in the same run |
| --- | --- | --- |
| HotSpot's inlining limits. The node also used Reno | 5.2 | 3.0 |
| C1 only | 4.2 | 2.9 |
| Still less inlining, and no uncommon traps | 3.2 | 2.9 |
| No uncommon traps only | 2.9 | 2.7 |
| Eight times the thresholds for C2 | 3.2 | 2.7 |
| A poll interval of 1.25 ms, and allocation buffers of 1 MiB | 3.2 | 3.0 |

With HotSpot's limits the Java stages cost about as much as with C1 only, 75 s after the start. C2 has a low priority, and had apparently not reached them.
