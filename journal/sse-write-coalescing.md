# When an event stream writes to its socket

## Problem

Most streams have one reader or none, so sharing an encoding saves little. The cost of a token on its way to a browser is
mainly the socket write. Holding events lets several share a write, but the provisional view has a p99 limit of 100 ms and
commits have 25 ms.

## Measurement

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

## Choice

- Every connection flushes once per batch of input. Commits, withdrawals and end markers never wait longer.
- Provisional events wait 0 ms below 2,000 events/s on their loop, rising to 40 ms at 10,000. An idle node answers at once.
- The first version held every provisional event under load. Workers that batch tokens send them 90 ms or more apart, so
  their readers would wait 40 ms and never share a write. An event is now held only if its connection's previous one was
  less than two delays ago.
- Each held connection has its own deadline. One tick for all was rejected by arithmetic: 5,000 writes of 15 µs would block
  commits on that loop for 75 ms.

## Open

About 9 µs of user time per event remain, including the harness's own event generation. It has not been profiled.
