# Waking the resolver

## Problem

Every worker read histories to decide its predecessors' attempts, because the resolver found a lost commit only after about 3 s. That made each
plugin a history reader. Without it, a successor needs the resolver at once, and something must still order a child's commit before its parent's reaction.

## Options

| For the wake-up | Result |
| --- | --- |
| Scan more often | Not built. The cost grows with the shards, and a backlog of idle attempts delays the one that matters |
| A replicated queue | Not built. It adds a log entry to each wait, and a waiting writer repeats its request anyway |
| A queue in the leader's memory, and one held request per resolver and shard | Chosen. After a failover, the writers' retries fill the next leader's queue |

| For the order across producers | Result |
| --- | --- |
| List pending children in each header | Not built. It misses a completion that a signal or a sibling passes on |
| Wait for every attempt that is prepared at `prepare` | Not built. Parallel children would always wait for each other's completions |
| Wait for those that were prepared before the `open`, until they are decided or found running | Chosen. It needs one number per attempt, which is not stored: after a reload it is 0, and the writer waits once more than necessary |

A report of "running" counts only for attempts that opened before the leader announced the request, and only at that leader. Temporal buffers a completion
while a workflow task runs, so the resolver reports "running" only if the description still lists the activity.

The leader waits 50 ms before it asks about another producer's attempt, whose own commit is normally on its way. The flag `ordered` is optional, because
clients with an outcome source and raw HTTP writers may have no resolver that can answer.

## Results

From the first write to the end of `prepare`, with one node, Temporal's development server and a machine at load 27, over 30 workflows each:

| Before the write | p50 | Maximum |
| --- | --- | --- |
| A normal commit | 8 ms | 28 ms |
| A lost commit | 20 ms | 40 ms |
| A child's lost commit | 28 ms | 52 ms |
| An upgrade, without background binding | 21 ms | 58 ms |
| A reset | 57 ms | 113 ms |

In simulation the successor commits within 500 ms beside 40,000 idle prepared attempts, and after the death of its stream's member. After a leader's
power loss it commits within 1.5 s, which includes the election. The simulated engine orders half of its streams this way, and 300 new seeds passed.

A member takes another's request only once it is repeated, and at most 16 at a time. Otherwise four members that are all behind would each do all the work.

## Wrong guess

The leader first held each copy of the request for 2 s. A resend after a partition started that time again, and about one simulation seed in 400 exceeded the
bound on a request's wait. The hold now counts from the request's issue time.
