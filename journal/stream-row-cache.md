# Keeping the rows of evicted streams

## Problem

Loads of cold streams took 2.6% of the servers' CPU on Saltgrove at scale 0.25, and more in thread wake-ups. Each replica loads by itself,
and a follower's applier waits meanwhile. Few of these streams were new: most had only paused for more than the cache's 30 s.

## Options

| Option | Result |
| --- | --- |
| Keep decoded streams for longer | [Tried earlier](store-cpu.md#what-failed). A stream is about 900 bytes in many objects, which the collector traces |
| A filter of all names, so that a new name needs no read | Not built. New names are about 1.5% of the attempts, and the filter needs a scan at each start and memory for each idle stream |
| Put the leader's row in the log entry | Not built. It needs a new format version, and leaves the leader's read |
| Keep the encoded rows of evicted streams in slabs | Chosen (`ad56dcad`) |

The rows may take as much memory as the shard's decoded streams. They thus shrink to nothing with the load, and add nothing per idle stream.

## Result

Single runs on a busy machine, in percent of the nodes' CPU samples without the compiler. Only this change differs.

| | Without | With |
| --- | --- | --- |
| Loading streams, from the store or the cached rows | 2.6 | 0.5 |
| Evicting streams, which now encodes them | 0.1 | 0.2 |

A node then read about 30 rows a second from the store. These runs lasted at most two minutes, so the cache still held many of the
225,000 preloaded streams. In a long run, the 3 to 5% of steps that wake a random idle stream will mostly miss, and so will idle readers.

130 s after a run, two nodes had 330 and 323 MB of live heap and native memory. Without this change and [the longer
batches](write-batch-length.md) they had 391 and 425 MB.

A stream that never returns is encoded for nothing. Evictions took 1.2% in an ingest run with 400,000 preloaded streams.
