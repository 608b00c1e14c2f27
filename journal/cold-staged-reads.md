# Reading the attempts of evicted streams

## Problem

A provisional reader of 30 streams with 3,000 undecided attempts each had become several times slower than in 0.1.0, on three nodes with
512 MiB heaps. The suspects were the [response budgets](response-memory.md) and the move of tails to the node's own replica.

The budgets were a wrong guess: the slowdown also occurs with pages of 100 bytes, which are exempt from them. The streams take 95 MB
of cache, and a node's cache has 64 MiB. In 0.1.0 the reads were spread over three leaders, so each node's part fit. Now one node serves all of
them. A stream is evictable between two groups of eight reads, and the next group loaded all its 3,000 producer rows again.
`row_loads_total` rose by 1,121 in 20 s, against 46 on all nodes together in 0.1.0.

Of 283 samples in a JFR profile of the serving node, 55 read streams from the store and 50 evicted them. Another 40 were in
`TailCursor.advanceAtTail`, which copied and scanned all of a stream's attempts for each group of reads.

## Options

These were rejected without a run:

| Option | Reason |
| --- | --- |
| Keep subscribed or recently read streams in the cache | Readers could push the cache beyond its budget |
| Send reads of evicted streams to the leader | The same thrashing starts at three times the size, or at once on a single node |
| Read many attempts with one query | It changes the wire protocol, and each page would still cost a whole load |

## Choice

1. A read of one attempt of an uncached stream takes the stream's row, the producer's row and the records from the store, and leaves
   the cache alone. Only a stream that the store has in full is evicted, and records never change, so a hit is as valid as one in the
   cache. A miss loads the stream as before, because a refusal needs a state that is known to be current.
2. A cursor continues its scan of the attempts after each group of reads. It is at the tail only after a complete scan without a read.

Neither change is on the path of a live event that a caught-up reader receives.

## Results

Each attempt had one record of 100 bytes. One SSE reader checked that every record arrived once and unchanged. The machine was
shared, with a load average near 57 at the start, so the times are rough. The last three rows ran alternately, on a new cluster each time.

| Version | Tail started 3 s after the writes | Three tails on one cluster, 45 s after the writes, with nine streams evicted |
| --- | --- | --- |
| Before | 30% after 20 s | 51%, 82% and 94% after 20 s, with 1,581 to 1,839 loads each |
| 0.1.0 | 19.1, 10.8 and 10.4 s | Not measured |
| Change 1 | 16.9, 13.4 and 10.6 s | Not measured |
| Changes 1 and 2 | 6.8, 3.8 and 3.2 s | 4.0, 3.7 and 2.9 s, with 9 loads each |

Change 2 was not measured without change 1.

## Remaining gaps

A subscription, a description and a read of committed records still load the whole stream. They do so once per reader or page, and
not once per attempt.
