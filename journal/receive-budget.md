# Memory for incomplete requests

## Problem

Each connection could buffer a frame of 16 MiB, with no bound across connections. With 80 Java clients appending 4 MiB
records to a node with `-Xmx256m`, direct memory ran out and no commit completed in 20 s. HTTP bodies had a shared bound,
charged as bytes arrived, so concurrent uploads could all be refused half way.

## Options

Only the last was built.

- **Charge bytes as they arrive, and pause when the budget is full.** It deadlocks once all memory is in incomplete messages.
- **Close connections when the budget is full.** All their pipelined requests are resent, which adds load.
- **Reserve the whole message, or wait unread** (chosen). A holder never waits for memory, so each reservation ends.

The chosen design needed four more rules:

- Messages up to 16 KiB need no reservation, and those up to 512 KiB have their own pool. Otherwise a commit would queue behind
  uploads. Arrival order within a pool keeps a 16 MiB message from starving.
- HTTP and frames have separate budgets. A body stays reserved while the gateway forwards it in a frame, so one budget could deadlock.
- A request that is pipelined behind a tail reserves nothing, because it might never run.
- A stalled holder is closed, but only while another connection waits.

Netty's `ByteToMessageDecoder` requests another read whenever it has produced no message, even with `autoRead` off. Frames
therefore have their own decoder, which also allocates the exact size where Netty rounds 4.1 MiB up to 8 MiB.

## Results

`SmallHeapTest` with `-Depochstream.largeWriters=N`, with the node on JDK 25 and ZGC. Each writer commits one 4 MiB record, which
is read back. These are single runs at idle priority on a busy shared machine, so the times show only the trend.

| Writers | Binary | HTTP |
| --- | --- | --- |
| 80, frame budget disabled | The node runs out of memory | |
| 80 | 10 s | 14 s |
| 400 | 49 s | 92 s |

## Open

Small requests that share a connection with a waiting large frame wait with it. Responses are bounded per connection, not per node.

## Details as of 0.4.0

- In the provisional view, each undecided attempt adds 192 bytes per reader and 160 bytes per I/O loop, both plus twice the length of its producer name. Content types and end reasons add twice their length. In both sums, the first 256 bytes per stream and 3 KiB per connection are not counted. A binary connection holds as many handles as it had attempts at one time, until the client resets them because most are idle.
- The node reads only the first 2 KiB of a new connection, or its first TLS records, before an I/O loop takes it. While connections of 1/32 of the heap wait for their loop, it accepts no others.
