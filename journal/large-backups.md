# Large backups

## Problem

A busy shard writes 150,000 log objects and up to 150 bases in a week. An independent model-run test measured 370 bytes per object in `backup verify`, which is 300 GB at 6,000 shards.
Reading the code showed three more limits:

- Heads and logs were listed one shard at a time, for a verification, a restore, a rebuild and the collector.
- A restore's plan held every log object since each shard's base.
- Each shard and each record object scanned all bases.

## Design

| Part | Change |
| --- | --- |
| `BackupVerifier` | Streams each listing through 256 pending reads, and checks one shard at a time. It keeps the bases, and the absences that the final horizon may explain |
| `LogChain` | Keeps two objects per term. A replay lists its objects again |
| `BaseIndex` | Finds the bases of a hash |
| `ConcurrentTasks` | Handles shards on 8 threads in a node, and on up to 48 in a command, one per 64 MiB of heap |
| Collectors | Start at a random shard, so changes of the controller's leader starve none. A stored position would need a format, and one more write per step |
| `FileObjectStore` | Ends a listing's page between two directories |
| `SharingProbe` | While a probe is missing, all nodes together list at most about 64 times a second |

## Measurements

`SyntheticBackup` computes its objects on request, so the heap is the product's. Its objects are empty, and it has no record objects. These are single runs, on a shared host with a load average above 50.

| Shards, and per shard: log objects, bases | Latency | Heap | Before | Verification | Plan of a restore | Collection of one half |
| --- | --- | --- | --- | --- | --- | --- |
| 600; 1,000; 2 | 0 | 48 MiB | Out of memory; 256 MiB suffice | `LargeBackupTest` passes | | |
| 6,000; 1,000; 2 | 0 | 64 MiB | Out of memory with 512 MiB | 37 s | 6 s | 11 s |
| 6,000; 150; 150 | 0 | 512 MiB | With 4 GiB, 265 s to verify and 153 s to plan | 60 s | 4 s | 5 s |
| 6,000; 10; 2 | 10 ms | 4 GiB | No verification within 420 s | 30 s | 11 s | 25 s |

The plans only list their objects, as with `--no-verify`.

## What stays

Memory still grows with the bases: 900,000 fit in 512 MiB. A verification reads every object, and a week of 6,000 busy shards has 900 million. At 20 ms each, 48 threads need four days.
A real S3 service was not measured.
