# The length of write batches

## Problem

[Batches of 20 s](store-cpu.md) had been measured only at scale 0.06. At 0.25, two other rules cut every batch to 5 s or less:

- The log grew by `checkpointBytes` every 5 s. A checkpoint reused only a large batch, and so kept any batch from becoming large.
- A leader wrote its batch at the earliest deadline that any stream in it had ever had, even a superseded one. A trace of the batches showed
  leaders writing every 4 s after we had fixed the first rule. We attribute those deadlines to the resolvers' leases.

A shard's batch had about 3,000 streams after 4 s and 5,600 after 20 s, with 3.3 rows for each.

## Result

One run each of `saltgrove.toml --scale 0.25 --warmup 50 --duration 68`, at `decea868` with and without the changes below and the
[row cache](stream-row-cache.md). Figures are percent of the nodes' CPU samples without the compiler. The machine's load average was about
50 on 32 CPUs, so every Saltgrove and ingest run here was invalid through generator lag, and latencies say nothing. No run that reached
its verdict had a violation. The goal was a third of the cost; we reached two thirds.

| Part | Before | After |
| --- | --- | --- |
| Compression | 4.1 | 3.5 |
| Gathering rows | 1.7 | 1.4 |
| RocksDB writes | 1.2 | 0.7 |
| The rest of a write, and reclamation | 1.1 | 1.0 |
| Capturing batches on the shard loop | 1.5 | 0.7 |
| RocksDB's flushes and compactions | 2.5 | 1.2 |
| Reads of records | 2.5 | 2.2 |
| Loading and evicting streams | 2.7 | 0.9 |
| Waking and parking executor threads, including the log's | 1.9 | 1.1 |
| **Total** | **19.2** | **12.7** |
| Buffering records during the apply, which the total omits | 1.2 | 1.6 |
| Garbage collection, which it omits too | 2.6 | 3.6 |
| Segment bytes per payload byte on one node | 0.47 | 0.46 |
| Bytes allocated per append in these parts, from other runs | 663 | 355 |

On `ingest.toml` at 400,000 appends/s, the same total fell from 20.9% to 13.2%, and the servers' CPU from 11.2 to 9.8 µs per append.

## Changes

| Change | Evidence that concerns it alone |
| --- | --- |
| A checkpoint uses each busy shard's latest batch (`d037f87a`) | Followers' batches lasted 20 s. Capture and RocksDB writes took 1.4% instead of 2.6% |
| Only a current deadline forces a write (`08aae826`) | Not timed alone. The two shards that a node led had written 58% of its rows |
| Checkpoints 10 s apart, and six flushes per compaction (`c1b5af54`) | Not timed alone. Every 20 s, RocksDB had rewritten all 34 MB of state rows, in 0.3 s of CPU |
| [Zstandard level -3](compression.md) (`d9608d43`) | The compression row above |
| No prefetch pass before gathering (`60ebd523`) | 137 to 208 ns per record of 260 bytes instead of 204 to 337, in a throwaway program |
| One copy of a reader's records, and reused block buffers (`296d9144`) | Reads allocate 85 bytes per append instead of 197, and commit notifications 58 instead of 108 |

## Cost

A crashed node replays an estimated 10 s of this load on average, instead of 2.5 s. In one run each, a killed node's shards recovered in
5.1 s instead of 2.6 s. The node was ready after 15.4 s instead of 6.7 s; we did not find why the start before the replay was slower too.
The heap also holds about twice as many unwritten records.

| Load in `widening/` | CPU per append before and after, µs | Worst window before and after, ms |
| --- | --- | --- |
| `cold-reads-10k` | 370; 366 | 16; 17 |
| `long-attempt-1m` | 25.5; 19.2 | 90; 63 |
| `one-record-attempts-30k`, two runs each | 83, 86; 82, 83 | 281, 301; **819, 1,499** |

The last row was a regression, which [small pages](huge-pages.md) later reduced to 181 ms in one run. Its worst windows came about 30 s after the start. A sample of one of them showed a garbage
collection that waited for CPU and ran mostly in the kernel, so we suspect first touches of heap pages.

A later trace put those stalls inside the evacuation phase of the first loaded collection. That phase copied about 150 MB into untouched memory and took 0.7 to
1.1 s, against 0.04 to 0.16 s in the next collection. In one run with a different setting on each node, the longest wait for the shard loop was 97 ms by default, 87 ms with the
collector allowed on both CPUs, and 50 ms with `ShenandoahGarbageThreshold=85`. The last setting kept 180 MB more heap in use, so it was not taken.

## What failed

- **Batches of 20 s on a busy node.** They held about 300 MB. When the write thread lacked CPU, leaders reached their limit of pending
  bytes in three of five runs, against one of three before. `decea868` writes after 10 s on such a node.
- **Prefetching every cache line of a fragment** took 200 to 330 ns per record.
- **A link to the previous fragment in front of each fragment,** instead of blocks of slots. Appends then write only sequentially, and took
  about 30 ns less. Gathering must follow the links one miss at a time, and took about 90 ns more.
- We suspected segment compaction of 2 to 3%. It ran in no profile, except those of the [rejected later compression](compression.md).

## Open

Compression and gathering are proportional to the payload, on each replica. Of the 355 bytes, about 170 are copies of records for readers, and
130 are the keys, values and mutations of rows. Encoding a batch into one recycled buffer would remove most of the latter.

## Details as of 0.4.0

- A shard writes a batch when the node's unwritten changes exceed a third of the memory budget, and this shard has at least the average amount; or when they exceed a quarter of that budget, and this shard has twice the average amount.
- Within 10 s of the previous checkpoint, the log must grow by one to two times `retainedLogBytes` instead.
- A group first writes its state, unless it is a busy shard whose latest write batch is within the newest `retainedLogBytes` and the log's growth caused the checkpoint.
