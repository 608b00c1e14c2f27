# When an event stream writes to its socket

## Problem

Most streams have one reader or none, so sharing an encoding saves little. The cost of a token on its way to a browser is
mainly the socket write. Holding events lets several share a write, but the provisional view has a p99 limit of 100 ms and
commits have 25 ms.

## First measurement

A temporary harness ran one gateway loop with real loopback sockets and a synthetic cluster channel: 25,000 provisional
events/s of about 110 bytes, spread at random over the readers. The figure is the loop thread's CPU time, kernel included,
over 5 s after a 4 s warm-up. JDK 17, on a 32-core machine that ran other builds, so differences under about 10% are noise.
Variants ran alternately.

| Mean gap per reader | Variant | µs per event, three runs | Events per socket read | p50 / p99 delay, ms |
| --- | --- | --- | --- | --- |
| 40 ms | No delay | 23.9, 24.5, 25.2 | 1.02 | 1.2 / 2.2 to 5.4 |
| 40 ms | Hold every event up to 40 ms | 19.2, 17.7, 16.9 | 2.03 | 41 / 45 |
| 18 ms | No delay | 20.4, 21.6, 19.0 | 1.04 | 1.2 / 2 |
| 18 ms | Hold after a short gap | 13.4, 15.1, 13.2 | 3.22 | 30 / 44 |
| 140 ms | No delay | 26.6, 28.5, 24.8 | 1.00 | 1.3 / 2 to 3 |
| 140 ms | Hold after a short gap | 27.3, 23.4, 21.0 | 1.11 | 1.6 / 44 |

Separately, with no delay and a 40 ms gap: Netty's HTTP encoder took 24.5, 21.9 and 23.6 µs, and framing each chunk inside
its own buffer took 20.7, 21.5 and 23.0 µs. That was expected to gain more. It won all three pairs, but is within the noise.
The 18 ms and 140 ms rows include it.

## First choice

- Every connection flushes once per batch of input. Commits, withdrawals and end markers never wait longer.
- Provisional events wait 0 ms below 2,000 events/s on their loop, rising to 40 ms at 10,000. An idle node answers at once.
- The first version held every provisional event under load. Workers that batch tokens send them 90 ms or more apart, so
  their readers would wait 40 ms and never share a write. An event is now held only if its connection's previous one was
  less than two delays ago.
- Each held connection has its own deadline. One tick for all was rejected by arithmetic: 5,000 writes of 15 µs would block
  commits on that loop for 75 ms.

## The cost around the write

`TailBenchmark` (server tests) runs one gateway loop with loopback readers that check each record's sequence. With 5,000
readers, half of the loop's time was outside the kernel, spread over hash maps, pooled buffers and the channel's objects. A
connection is touched every 140 ms, so the likely cause was cache misses.

85593c3 queues references to shared encodings, assembles each chunk in one buffer per loop, sends it straight to the socket,
and keeps the running attempt's count in fields. These were not timed separately. On a shared machine they took an event from
26.4 and 28.2 µs to 18.3 and 19.1 µs, with 73% of the profile in the kernel. 15f37d2 then replaced the encoder's `ByteBuf` by an
array, also not timed alone.

Both together, against dabc169: three alternating runs on an otherwise idle 32-core AMD EPYC, JDK 25 and ZGC, ten cases at a
time on three cores each. The figures are µs of loop CPU per delivered event, with a delay of up to 40 ms.

| Arguments: readers, streams, gap in ms, bytes | Before | After | p99 delay after, ms |
| --- | --- | --- | --- |
| 5000 5000 140 250 | 17.9, 15.3, 14.4 | 12.3, 11.1, 10.7 | 3.8 |
| 500 500 18 110 | 8.7, 8.7, 7.4 | 5.5, 5.3, 4.8 | 42 |
| 900 1 400 110 | 17.2, 16.7, 15.9 | 13.0, 11.1, 11.2 | 18 to 21 |
| 9000 1 400 110 | 16.1, 15.5, 14.4 | 12.3, 10.3, 10.5 | 118 to 159 |

In the first case, heap per connection fell from 8.8-9.2 kB to 7.1-7.5 kB, including the reader's end. A reconnect took 120-162 µs
before and 109-140 µs after, which is no clear gain. Its profile is flat; a quarter is the accept loop.

## Fixed against adaptive delay

85593c3 has both, and 8a83245 removes the fixed one. From the same runs:

| Load | Policy | µs per event | Events per read | Delay p50 / p99, ms |
| --- | --- | --- | --- | --- |
| 500 readers, gap 18 ms | No delay | 10.2, 8.7, 9.7 | 1.00 | 2 / 4 |
| | Adaptive, 20 ms | 7.8, 6.2, 5.9 | 1.64 | 17 / 24 |
| | Adaptive, 40 ms | 5.5, 5.3, 4.8 | 2.74 | 22 / 42 |
| | Fixed, 40 ms | 5.5, 5.3, 4.7 | 2.75 | 22 / 42 |
| 5,000 readers, gap 140 ms | Adaptive, 40 ms | 12.3, 11.1, 10.7 | 1.00 | 1.6 / 3.8 |
| | Fixed, 40 ms | 13.2, 12.2, 14.2 | 1.00 | 41 / 48 |
| 4 readers, gap 18 ms | Adaptive, 40 ms | 84, 91, 110 | 1.00 | 0.2 / 0.8 |
| | Fixed, 40 ms | 79, 68, 68 | 2.85 | 21 / 41 |

The adaptive delay stays: it saves as much under load, and an idle loop answers at once. Its maximum is now 20 ms, reached at
3,000 events/s. Clients also batch, and with 40 ms the end-to-end provisional p99 was 76 to 126 ms against a limit of 100. With 20 ms
it was 59 to 82 ms, on later commits and a shared machine. The price is about 0.1 to 0.2 cores at 100,000 single tokens per second.

It later [returned to 40 ms](write-priorities.md).

## Priorities

One event for 9,000 readers is 100 ms of writes. Writes therefore yield to input every millisecond, and readers after an event's
sixteenth go to a queue with a small share. [read-path-sizes.md](read-path-sizes.md) has the effect on other streams.

## Open

TLS connections still write through the channel, and were not measured here.
