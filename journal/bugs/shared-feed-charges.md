# Readers of the same streams were each charged for the shared feeds

An independent model-run review of the [connection budget](connection-memory.md) opened 2,000 readers of the same 100 streams on a node with a heap of
512 MiB. It refused 1,673 with 35 MB of live heap. Release 0.2.0 served all.

**Cause.** Each reader was charged 2 KiB per stream, most of it for a feed that all readers of a loop share.

**Fix.** `TailRegistry` charges a feed once, to the pool and to no connection, until its last reader ends. A reader pays 560 bytes per cursor. That alone
was not enough, because those 200,000 cursors really take about 105 MB, so the pool grew from 1/8 to 1/4 of the heap. All 2,000 are served, with 126 MB of
live heap.

Reading the code showed three more gaps:

- Without a cluster secret, the connection of another node's gateway counted as a client's, and as the largest would be evicted first. It now sets
  a flag in its preamble. Such a port cannot verify the flag, just as it cannot verify a peer.
- A refusal during an incomplete request head was a 429, at which an `EventSource` stops for good. A request for `/v1/events` is now told to reconnect.
- Idle connections were bounded by a count that ignored the heap. The default of `--max-connections` now follows it.

**Cost.** All of a node's memory limits together exceed its heap by more than before, which matters only if several are reached at once. A heap below
3.1 GiB accepts fewer than 200,000 connections by default.

**Tests.** `RequestMemoryTest`, `ConnectionBurstTest.onlyAGatewayIsExemptWithoutAClusterSecret`, `SafeDefaultsTest.defaultConnectionLimitFollowsTheHeap`.
