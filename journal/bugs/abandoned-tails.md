# Tails that disconnected during an outage exhausted the heap

An independent model-run review paused the only replica of some shards. 300 clients tailed 100 streams with names of 1,000 bytes, disconnected after
0.2 s and reconnected. Their node, with a heap of 512 MiB, exited with `OutOfMemoryError`.

**Cause.** A cancelled cursor's description stayed in the gateway's client for up to 5 s. It retained the cursor and the whole response, and unlike
[other abandoned requests](abandoned-uploads.md) it was not counted.

**Fix.** `TailRegistry` detaches a cancelled cursor from its response, and counts it until the newest request for its stream is answered. At the limit,
new tails get `OVERLOADED`. With only that, the node still exited: connections that had closed while they [waited for their loop](upload-bursts.md) kept
their input. Abandoned reads are now also counted apart from writes, so they get no commit refused.

**Cost.** While many readers retry an unavailable shard, new tails of other shards can get `OVERLOADED` too: by arithmetic, from 16,000 ended tails in
5 s with this heap.

**Tests.** `RequestMemoryTest.cursorsOfDisconnectedReadersCountUntilTheClusterAnswers` and `abandonedReadsGetNoWriteRefused`.
