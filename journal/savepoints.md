# Savepoints

A model-run test of LangGraph in an activity committed `Plan. SydneyCanberra` after a node's retry, and only `Canberra` after a resume from a checkpoint.
An attempt was the smallest unit that could be withdrawn. The append path had to stay as it was, offsets dense, and existing readers right.

## What the server knows

| Option | Result |
| --- | --- |
| Truncate to a sequence | Not built. Parallel nodes interleave, and a late copy of an append could fill a reused sequence |
| Tag each append with a savepoint id | Not built. Every append pays for the field, and appends of parallel nodes no longer merge |
| The client names the ranges | Chosen. Nesting is the client's matter, and an attempt without a rollback has the same bytes in the log, the rows and on the wire |

A rollback takes a sequence and stores an empty record there, so a sequence stays an index into the stored records and no buffer changed.
The commit row lists the withdrawn ranges, and a read filters them. Rewriting the remaining records at the commit would have freed the space, but needs
disk reads while an entry is applied. Interleaved records take 2 bytes of ranges each, hence the limit of 65,536 ranges.

## What readers get

| Option | Result |
| --- | --- |
| A `rollback` event with ranges | Not built. A reader that ignores it commits the wrong text, so it needs an option in every API, and the next row as its fallback |
| `reset` | Not built. It resends all parallel attempts |
| `withdraw`, then the remaining records | Chosen. The cursor withdraws only once it has their first page, so both leave in one write |

The cost is one resend of the attempt per rollback and reader. A provisional position became ambiguous, because two records before a rollback are not the two after it,
so it has a `rollbackCount`. An attempt with a rollback always commits as `records`. The final text therefore never depends on what a reader claims to hold.

The simulation found one wrong answer: a reader resumed on a node whose shared feed lagged, and got a record again that had been rolled back. A cursor that resumes on an
existing feed therefore takes each attempt's first records from a new read, until the feed delivers a commit that is newer than the cursor.
That read was [not current at first](bugs/stale-staged-read.md).

On three local nodes of a busy machine, `withdraw` and the first remaining records arrived in one read in 90 of 90 rollbacks. From the call of `rollBack` until the reader had all of them:

| Remaining records | p50 | Maximum of 30 |
| --- | --- | --- |
| 10 | 12 ms | 29 ms |
| 1,000 | 12 ms | 19 ms |
| 20,000, which took several reads | 18 ms | 33 ms |

Without rollbacks, `ShardBenchmark 100000 20000 20` logs the same 2,741 bytes per attempt. Its CPU time was too noisy on that machine to show a difference: 101 to 134 µs
per attempt before and 91 to 153 µs after, in three pairs of simultaneous runs.

The reference model, the tail cursor's property test and the shard's random test each have a second run with rollbacks. The simulation gives
`SavepointWorkload` a cluster of its own, so that existing seeds are unchanged. It must expose two planted bugs.

## The AI SDK

`streamText` does not mark a retry in its stream. Only a step's result omits the failed try, and results are available at the call's end. So `writeAnswer` gives each
part a savepoint, and then rolls back the surplus. The SDK creates its transforms again for each retry, which is the only signal that is in order with the
stream. `createRetryTransform` turns it into `reset-step`, but the application must pass it.

An abort rejects the results, so without the transform a Stop kept the failed tries of every step. The SDK's tracing channel reports each request to the model, but neither in order with
the stream nor with a reference to its result. It therefore only selects the steps that may have been retried. A retry ends all open parts, so in those steps an open part and its successors are certain, and the rest is withdrawn.

## The size of checkpoints

Nine parallel checkpoints of 1 MiB made Temporal terminate their workflow. No activity knows of later ones, but its header lists the earlier ones that were pending. A share of 512 KiB / (that count + 1)
bounds the sum by the harmonic series: 5.5 MiB in base64 for Temporal's limit of 2,000 activities. The records are now compressed, which makes up for much of the smaller share.
Keeping them in the cluster instead would remove the limit, but needs an asynchronous save and a stream per activity. That was not built.
