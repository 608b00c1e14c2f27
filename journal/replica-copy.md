# A copy that reads in bulk and resumes

## Problem

A snapshot read its records in key order. A stream's rows are spread over all segments, so each was a synchronous disk request: 25 MB/s on a cloud volume. A restart of either node
also began the copy again, so a large shard could stay under-replicated through a rolling restart.

## Options

Only the chosen one was built.

| Option | Assessment |
| --- | --- |
| Sort a window of locations, and read them in parallel | A window is a small part of each write batch, so the requests stay small for a large shard |
| Keep the pinned snapshot, and resume at a key | Survives no restart of the source, and pins its deleted rows meanwhile |
| Compare each stream's state, and copy the streams that differ | Works with any source, but needs key order, since no stream is complete before the end otherwise |
| Ship whole segment files | They mix the rows of all the node's shards |
| Read in file order, and resume from a file position | Chosen |

## Decision

One pass over the index finds the ranges of up to 1 MiB that hold the shard's rows. The scan reads those with direct I/O, and skips deleted rows and other shards' keys. A sum of row hashes per range checks it against the index.

A row only ever moves to the end of the last segment. So the live rows before a position can only become fewer, and a *new* snapshot can resume there. Its index pass sends the keys and sizes of those rows. The receiver deletes its
others, and starts again if it lacks one. The state rows come last and are always sent in full, so the copy needs no log from before the restart.

Three things keep a position from being applied to other contents. The source flushes its index before it reports one, so that no crash reuses the offsets. The position has the checksum of its block, which a replaced or old disk
fails. And the keys and sizes must match.

## Results

Three nodes on one shared machine with nine CPUs held 1,795 MiB of pages in six shards, from `ingest.toml`. One node was erased, and the sources' record files were evicted from the page cache.

| Version | Copy | Read calls of both sources, including sockets |
| --- | --- | --- |
| Key order, one run | 8.4 s | 532,000 |
| File order, three runs | 7.9, 7.8 and 7.8 s | 17,400 to 17,600 |

So the requests fell thirtyfold, but the time hardly: this disk serves small reads quickly, and 230 MiB/s is near the two sources' limit of 128 MiB/s each. That is a quarter of the 948 MiB/s that `dd` read directly.
No run used a volume with few requests per second.

## Without load

We took the sources' limit for the bottleneck. It now rises to 2 GiB/s as the node's load falls, and returns to 128 MiB/s for a second after a sync of the log has taken 10 ms. With two sources that gained nothing: the receiver's one write thread was always busy.
Per GiB it spent 2.7 s in writes, 0.9 s in syncs, and 1.4 s on decoding and compression. Those last two steps now run on the bulk read threads.

An erased node copied 2,113 MiB of pages in six shards, on nine CPUs. All three nodes shared one disk, on which `dd` wrote 360 to 400 MiB/s and read 740 to 1,070. One client appended about 80 times a second.

| Version | MiB/s, in two alternating runs | Append p99 during the copy, in ms | Before it |
| --- | --- | --- | --- |
| Fixed limit | 193, 173 | 13, 14 | 11, 13 |
| Limit by load | 184, 181 | 13, 12 | 12, 12 |
| The same, in a second session | 164, 165 | 17, 14 | 12, 13 |
| And encoding on other threads | 217, 208 | 17, 18 | 14, 12 |

That is over half of the write rate, and 0.3 of the read rate. One sync for several pages could gain another sixth.

## Limits

The copy starts again with another source, after a split, and if compaction has removed the position's segment. The receiver prefers the earlier source for as long as that made progress within 30 s. A copy no longer
clusters a stream's rows.

**Tests.** `ReplicaCopyTest` replaces an expected failure whose state machine had no records to keep.

## Details as of 0.4.0

- A snapshot's receiver waits for a silent source for as long as the transfer has run, but at least 1 s and at most 30 s. It waits 30 s for a page from a live source, which keeps an unused snapshot for as long. After a timeout, the transfer resumes with these 30 s doubled, up to 16 minutes, and the 1 s doubled too. The source also closes a snapshot whose receiver has abandoned it, has restarted, or has been unreachable for 30 s.
