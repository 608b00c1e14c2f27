# Fewer bytes per append on disk

## Problem

Three logs and three stores wrote about 800 bytes for each 120-byte append of `ingest.toml`, to one virtual disk. One VM's disk
had [fallen to 550 MB/s](merge-window.md) after 30 to 50 GB. Another wrote 760 to 830 MB/s while it was 60 to 66% busy, and
there the shard loop was the limit. So a fix must cost almost no CPU.

## Options

| Option | Disk bytes | Verdict |
| --- | --- | --- |
| Zstandard in each store | 0.78 | Not built: [1.2 µs per append](compression.md), a quarter of the total |
| Zstandard once, on the leader | 0.6 or more | Not built: a merged append has about 850 bytes, and blocks of 2,400 already cost 3.5 to 6.7 ns per byte, here on the shard loop |
| Rows that refer to retained log segments | 0.5 | Not built. A cold read would take one disk request per append instead of one per row, log files could not be reused, and freeing withdrawn bytes would need a reverse index |
| Omit the prefix shared with the previous record, on the leader | 0.81 | Chosen (`a89eabc`). It replaces a copy that the leader makes anyway |

The first three ratios are estimates. On real nodes, packing and [larger batches](saturated-node.md) together took the disk
from about 800 to 655 bytes per append.

## Other records

A throwaway program packed 900 appends of seven synthetic records each. Sizes are relative to the unpacked records, and
times are the best of 300 passes. The last two columns use Zstandard on blocks of 12 KiB.

| Records | Bytes each | Packed | Pack and unpack, ns per record | Zstandard | Both |
| --- | --- | --- | --- | --- | --- |
| AI SDK text deltas | 82 | 0.60 | 23, 23 | 0.10 | 0.10 |
| Chat completion chunks | 197 | 0.58 | 71, 54 | 0.06 | 0.05 |
| The format of `ingest.toml` | 121 | 0.81 | 17, 18 | 0.55 | 0.54 |
| JSON that starts with a counter | 67 | 0.97 | 18, 45 | 0.15 | 0.15 |
| Single words | 6 | 1.00 | 12, 0 | 0.41 | 0.41 |
| Random binary | 121 | 1.00 | 12, 0 | 1.00 | 1.00 |

The gain on `ingest.toml` comes from the checker's envelope, which starts with the writer's id. Token events gain more. An
append of one record gains nothing, so packing matters only where clients batch or merge.

## Format

A packed record starts with an overlong varint, which the wire format now refuses. Packed and plain appends can therefore be
concatenated, and chains of fragments needed no change. A prefix is at most half of its record, so limits that count stored
bytes still bound a read within a factor of two.

The search for a zombie's payload sees only the first record of a packed append. `--compression=false` turns packing off, and
so does half of the simulation's seeds.
