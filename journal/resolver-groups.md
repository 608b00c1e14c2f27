# Resolver groups and end markers

## Problem

Three faults of `6dd22e6` had one design behind them.

- Every Temporal worker ran a resolver that scanned everything, so the load on Temporal grew with the number of workers.
- Only the sweep closed a stream without an undecided attempt. At 100 streams per second it needs 8 hours for 3 million.
  A workflow that never wrote had no stream to close.
- The end reason came from the latest run of a workflow id, even in another Temporal cluster.

## Dividing the work

| Option | Assessment |
| --- | --- |
| Standbys poll a lease | 5,000 workers send 5,000 requests per second. Not built |
| Standbys poll at an interval that grows with their number | The load is bounded, but after most workers die, the few survivors still wait for minutes. Not built |
| One elected resolver | Simplest, but its death stops all work and it must reach every shard. Not built |
| One lease for each hash range | A lone resolver holds all, and a newcomer needs a handover protocol. Not built |
| Four membership leases, from which members derive their ranges | Chosen |

A lease is an empty stream with a TTL, so the state machine is unchanged. A subscription reports its expiry and not its
renewals, so a standby sends no request. What still grows with the number of standbys is four subscriptions each, with their
connection's keep-alive ping. The service removes that too.

A plain `OutcomeSource` forms no group. Two different engines with a default group name would each skip a share of their own
attempts.

## Ending readers

| Option | Assessment |
| --- | --- |
| Poll only the streams with readers | 150,000 readers need 12 minutes at 200 requests per second. Kept as a fallback |
| Create a closed stream for every ended workflow | Costs a row and two engine requests for each workflow of the namespace, related or not. Not built |
| Follow the engine's list, and create a stream only for a waiting reader | Chosen |

The list is only a hint, and `getEndReason` confirms each end by the first run id. A retried or reset run is listed as closed
although its chain continues.

Temporal's list has no first run id, which the stream name of a later execution contains. Looking it up for every workflow
would cost a request each. The resolver looks it up only for a termination, a timeout, or an id whose stream belongs to another
execution. One case is therefore left to the slower scans: a reused id whose first stream is deleted, a later execution with
several runs, and a worker that dies between completing it and closing the stream.

## Wrong guesses

- The first version queued each listed attempt for the engine. After a stall, thousands of prepared attempts are listed just
  before their workers commit them, and would delay the real lost commits. `CheckQueue` now drops an item that is no longer listed.
- A pass over the list first started at the previous pass's watermark. `workflowsThatTheEngineListsLateEndTheirReaders` failed:
  an item that is one interval late needs the watermark from two passes earlier.
- Two termination tests passed before the fix, because a concurrent test's sweep closed their streams. They now exclude it.

## Results

Eight workers with default options, Temporal's development server, one node, and 1,500 workflows of which 200 have an idle
activity. Each version ran once, on shared CPUs. Requests were counted for 40 s, which contained no sweep of the old version.

| | `6dd22e6` | Groups |
| --- | --- | --- |
| Requests to Temporal per second | 870 | 16 |
| From a termination to its reader's end marker, ten idle workflows | 15 to 37 s | 0.5 to 3.0 s |

`ResolverGroupTest`, in virtual time with four shards:

| Case | Result |
| --- | --- |
| Engine requests per second under a bound of 20, with 1, 3 and 200 resolvers | 20.1, 20.1, 20.3 |
| Cluster requests per second in those runs | 14, 29, 29 |
| Lost commits after all members die, with 1 and 46 standbys left | 5.2 s, 4.5 s |
| Lost commits while one of two members cannot reach the engine | 18 s |
| End markers among 3,000 other streams with readers, under a bound of 20 | 4.3 s |

`saltgrove.toml` at scale 0.02 with 50 times its rates of lost outcomes and terminations has as many of both per second as the
full load. Its slowest such outcome took 3.0 s. The run shared its CPUs and was invalid for latency. No run has tested a group
at full scale, or measured what its additional listings cost the nodes.

## The chosen intervals and weights

| Source | Interval | Action | Weight |
| --- | --- | --- | --- |
| Prepared attempts that are idle for 2 s | 1 s | Commits or withdraws them | 32 |
| The engine's list of ended workflows | 2 s; again every 10 s and 2 minutes for items that appear late | Closes their streams | 32 |
| Open attempts with a reader that are idle for 2 s | 2 s | Withdraws those that can no longer complete | 4 |
| Absent streams for which a reader has waited 2 s | 2 s | Creates and closes the stream if its workflow has ended | 4 |
| Open streams with a reader that are idle for 10 s | 5 s | Closes those whose workflow has ended, in case the engine's list omits it | 4 |
| All open attempts that are idle for 2 s | 10 s | Withdraws those that can no longer complete | 1 |
| All open streams that are idle for a minute (the *sweep*) | 100 streams per second | Closes those whose workflow has ended | 1 |

When the request rate is exhausted, the busy sources share it in proportion to their weights. Within a source, new items go first.
An item is checked again after a quarter of its idle time, or after 15 s if that is sooner.
