# Append linger and delayed acknowledgements

## Problem

At full load a worker sends 64 appends per second, or 21 to each of three nodes. Nearly every append is its own packet, and
so is its acknowledgement. The acknowledgement must arrive within 50 ms at p99.

## Measurement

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

## Findings

- The delay removes 23% of the server's writes, but the expected CPU gain was not visible in the noise.
- A delay shorter than the linger saves nothing, because no second frame arrives within it. It then only adds latency.
- No setting within the 50 ms limit reaches even 1.5 appends per packet at this rate per connection. The remaining factor
  of 30 to the batched cost needs more appends per connection, such as one connection to a gateway per worker. That was
  not built.

## Choice

A 5 ms linger and a 15 ms delay, which leaves about half of the limit for replication. Both apply only under load: an append
after 250 ms of idleness is sent at once, and an I/O loop with fewer than 2,000 acknowledgements per second does not delay
them. `prepare`, `commit` and queries are never delayed, so commit visibility is unaffected.
