# Tails from the node's own replica

## Problem

A reader's node subscribed at the shard's leader. Each change was encoded, sent and decoded, even when the leader was the same process.
Worse, every change of leader ended all subscriptions of the shard. The new leader then loaded every tailed stream and sent a snapshot for
it, in the same seconds in which all workers resent their requests.

## Options

1. **Keep the leader as the only source, and skip the encoding when it is local.** That covers a third of the readers on three nodes, and
   leaves the failover as it was. It was not built.
2. **Let a follower serve whatever it has applied.** A cursor tolerates a subscription that lags, but not a snapshot older than what it has
   delivered: a withdrawn attempt would reappear. This was rejected on paper. As a planted bug, the simulation catches it.
3. **Let a follower serve after a read index.** This is the choice.

The leader answers a read index request with its commit index, once a majority has confirmed its leadership. One request covers all reads
that wait on a follower. A live read of records that the replica already has needs no read index, because records never change. The leader
now skips its own confirmation for those too.

The commit index used to travel with the next entries. A follower's readers would wait a round for that, so the leader now sends a notice
that needs no reply. It replaces the frames that carried changes to the other nodes' gateways.

## Result

The CPU gain is small. In one profile each of Saltgrove on a shared machine, carrying changes from apply to the cursors fell from 6.0% of the
nodes' CPU to 2.8%. Looking up subscribers rose from 0.8% to 1.5%, since all three replicas now do it. A linked list that the cached stream
points to then replaced the list of subscriptions; its gain was not measured by itself. Neither was the effect on a failover.

## What went wrong

- Resolvers had just begun to list tailed streams at the leader, to end the readers of a workflow that never wrote. Readers on followers were
  missing from that list, and no test noticed, because the resolver's tests subscribed at the leader. Followers now report their streams.
- The new messages changed the timing of `LeadershipBalanceTest`, which then failed. The released code failed it too, for 4 of 14 seeds: a node that
  shed a group to its preferred leader started no backoff. With that backoff all 14 pass.

## Steering

Behind a load balancer, 3 in N readers reach a replica. With `redirect=replica`, the other nodes answer 307. Redirecting by default was
rejected on paper: a reader behind a proxy cannot reach the advertised addresses. The redirect drops the parameter, so stale cluster maps cannot
form a loop. The target is a random replica and not the leader, so that three nodes share the readers of a popular stream.

One 14 s run of `bench --steer-readers` on five nodes, with about 70 readers, a power loss and a pause, redirected 330 of 788 connects and had no
violation. Two in five were expected. The gain in CPU and latency has not been measured.

## Not done

A subscription from a node without a replica could stay with a former leader, which would make a planned handover free. It still moves,
because only the loss of a leader is announced within 200 ms. The TypeScript reader is not steered, so on N nodes only 3 in N of its connections
are served locally. A browser's `fetch` either follows a redirect and drops `Authorization`, or hides `Location`. Putting the token in the URL
would put it in proxies' logs, and `urls` may name proxies whose nodes the page cannot reach. Steering that reader needs a hint that is not a redirect.

## Details as of 0.4.0

- While a former leader still serves as a follower, each I/O loop moves 400 subscriptions per second.
- Every 2 s a follower tells the leader which streams it has readers of, so that resolvers can check those streams first.
