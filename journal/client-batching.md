# Append linger and delayed acknowledgements

## Problem

At full load a worker sends 64 appends per second, or 21 to each of three nodes. Nearly every append is its own packet, and
so is its acknowledgement. The acknowledgement must arrive within 50 ms at p99.

## First attempt: fixed delays

A scratch program ran 1,000 `AsyncClient`s on one loop, with 21,000 random 100-byte appends per second in all, over loopback
TCP to one `SessionGroup` whose shard answered at once. JDK 17, three runs of 4 s with the variants side by side, on a
32-core machine with a load average of 19 to 28 from other work. CPU is thread time, kernel included.

| Linger | Ack delay | Frames in per append | Frames out per append | I/O loop µs per append | Ack p99, ms |
| --- | --- | --- | --- | --- | --- |
| none | none | 0.99 | 0.99 | 29.6, 31.4, 33.2 | 2, 4, 11 |
| none | 15 ms | 0.99 | 0.76 | 28.9, 31.9, 33.5 | 18, 22, 29 |
| 5 ms | 15 ms | 0.90 | 0.76 | 27.9, 31.3, 31.9 | 23, 25, 35 |
| 20 ms | 15 ms | 0.70 | 0.70 | 24.5, 28.1, 28.8 | 37, 40, 47 |

With 8 clients, 10,000 streams and about 230,000 appends per second, a frame carries about 300 appends. An append then
costs 0.9 to 1.1 µs on the I/O loop, 0.2 µs for the hand-off on the shard loop, and 3.9 to 4.3 µs in the client and the
generator together. The client's profile is flat.

- The delay removes 23% of the server's writes, but the expected CPU gain was not visible in the noise.
- A delay shorter than the linger saves nothing, because no second frame arrives within it. It then only adds latency.
- No setting within the 50 ms limit reaches even 1.5 appends per packet at this rate per connection. The remaining factor
  of 30 to the batched cost needs more appends per connection, such as one connection to a gateway per worker. See
  [worker-connections.md](worker-connections.md).

The first choice was a 5 ms linger and a 15 ms acknowledgement delay. Commit `8e97637` has it, and `40ca1a3` replaced it.

## Roofline

A C program sent 20,000 messages of 200 bytes per second over 8,000 loopback connections, on a shared machine.

| Sender wakes every | Receiver | Send, µs | Receive, µs |
| --- | --- | --- | --- |
| Message or two | Wakes for each packet | 30.8 | 11.3 |
| 1 ms | Wakes for each packet | 21.7 | 10.2 |
| 1 ms | Polls every 1 ms | 16.9 | 4.8 |
| 4 ms | Polls every 4 ms | 15.7 | 4.3 |

So a frame and its reply cost at least 20 µs in the kernel. A linger of T on a connection with r appends per second gives
1 / (T + 1 / r) frames per second. With 25 ms, and three urgent commands per attempt, that is 0.7 frames per Saltgrove
append, or 14 µs. No linger within the 50 ms limit gets far below that.

Ingest is limited by other frames. Its attempts have 20 appends, and each `open`, `prepare` and `commit` ended the linger.

## Adaptive delays

Each I/O loop advises a linger from its frame rate, and answers a frame's requests in one packet once the last has its
response. If urgent commands alone exceed 5,000 frames per second, it also advises an interval between frames.

Real clients and sessions over loopback, three nodes, a stub in place of the shards. One run each on a shared machine.

| Load | Version | Frames in, out per append | I/O loops, µs per append | Clients, µs | Ack p99, ms |
| --- | --- | --- | --- | --- | --- |
| 1,000 workers, 65,000/s | Fixed | 0.94, 0.80 | 33.0 | 42.4 | 47 |
| | Adaptive | 0.71, 0.70 | 27.0 | 40.8 | 40 |
| 192 workers, 410,000/s | Fixed | 0.114, 0.094 | 5.3 | 9.6 | 71 |
| | Adaptive | 0.074, 0.060 | 4.2 | 8.6 | 62 |
| | Also handles in arrays, and a 1 ms [poll interval](node-threads.md) | 0.070, 0.055 | 2.9 | 8.8 | 65 |

- A generic list of bound attempts cost 0.5 µs per append, because its cast read the header of a cold object.
- Writing frames past Netty's pipeline gained nothing measurable (27.7 against 26.5 µs), and was dropped.
- Huge pages changed the I/O loops' cost by less than the noise.
- The client's remaining cost is the send call and cache misses on per-attempt objects.
- Under overload, late clients asked for routes on every tick, which added to the load. They now ask once a second.

## Choice

Adaptive, with a linger of at most 25 ms. An idle node advises no delay. The frame interval is the one case in which a
commit waits for a timer. It is capped at the time that a commit spends on the node anyway, so a fast node hardly uses it.

## Sparse connections

`retry-storm.toml` spreads 24,000 appends/s over 3,000 connections, so a linger of 25 ms merges almost nothing. Two valid
runs on a shared machine missed only the acknowledgement p99 of 50 ms, with 98 and 54 ms. The linger now stops at 12 ms while
frames hold under 1.3 requests and a loop gets under 6,000 a second. The next two runs passed with 31 and 33 ms, on
4.4 and 4.1 cores against 4.1 and 4.7. The versions also differ in other commits.
