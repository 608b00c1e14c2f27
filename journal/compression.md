# Compression of stored records

## Problem

Saltgrove's full load writes about 10 TB a day per copy, and keeps it for a week. Ingest has about 0.5 µs per append and
replica for the whole store, which is 4 ns per byte.

## Measurements

A throwaway program compressed 16 MiB in blocks of 16 KiB, three times, on one thread of a busy shared machine. Each cell
is the stored bytes per payload byte, then the range of CPU in ns per byte. Attempts had 20 records. The JSON events
have a type, a UUID, a sequence number, a time and one word of English text; they are synthetic too.

| Codec | Ingest | Saltgrove | JSON token events | Decompression, ns per byte |
| --- | --- | --- | --- | --- |
| LZ4 | 0.73, 1.5-1.8 | 0.54, 1.1-1.5 | 0.19, 1.0-1.1 | 0.3 |
| LZ4, acceleration 16 | 0.78, 0.4-0.5 | 0.56, 1.0 | 0.29, 1.0 | 0.3-0.5 |
| LZ4 in pure Java | 0.74, 5.8-13 | 0.54, 4.8-11 | 0.19, 3.1-3.3 | |
| Zstandard -20 | 0.74, 0.9-1.0 | 0.60, 1.3-1.6 | 0.31, 1.4-1.6 | 0.5-0.7 |
| Zstandard -1 | 0.67, 2.0-2.7 | 0.50, 2.0-2.5 | 0.14, 1.6-1.9 | 0.7-1.0 |
| Zstandard 1 | 0.55, 3.0-3.6 | 0.41, 2.8-3.9 | 0.11, 2.1-2.4 | 0.9-1.8 |
| Zstandard 3 | 0.56, 4.9-5.5 | 0.42, 4.1-5.6 | 0.12, 3.1-3.6 | 1.2-1.6 |
| Zstandard 1, blocks of 2,400 B | 0.60, 3.5-6.7 | 0.45, 4.0-5.0 | 0.16, 4.2-4.3 | 1.8-1.9 |
| Zstandard 1, blocks of 64 KiB | 0.55, 3.6-4.4 | 0.41, 2.8-3.4 | 0.11, 1.7-1.8 | 0.8-1.5 |

We had assumed that ingest's records were incompressible. Almost half of each is the checker's envelope.

## Choice

Zstandard 1. Against LZ4, which `b52297e` removed and `01af4f4` still has, it saves 23% of Saltgrove's disk and 39% for
token events. It costs about 1.2 µs more per 200-byte append on three replicas, out of a budget of 60. Blocks of 12 to
16 KiB get nearly all of the gain, and a read must decode a whole block.

On ingest it would cost 1.2 µs per append, most of the store's budget. Blocks that do not shrink to half therefore switch
compression off for a while. This gives up 45% of the disk for such data. The threshold is a judgement, made knowing that
it lies between the ratios of the two workloads. Level -50 for those blocks was tried first, and saved only 14%.
