# Delayed copies of plain commands

## Problem

In seed 35028 at commit `1fd07e5`, a deleted stream existed again. The client had resent a create during a partition, and
the first copy arrived on its old connection after the delete.

The client resent every command that was idempotent within one incarnation. So a close, a trim and a plain append with a
producer had the same defect: a late copy could close the next stream of that name, drop its records or add one. A
delete or a plain append without a producer was never resent, but its caller's retry after `UNAVAILABLE` had the same
effect. The simulation found none of these, because it never reused a name. It now does.

## Options

Only the last was built.

| Option | Assessment |
| --- | --- |
| A start time in the create, as in `open` | Rests on the gateway's clock, and refuses a create within 2 s of a delete, which Durable Streams allows |
| The leader's term in each command | Misses a resend to the same leader on a new connection |
| Never resend these commands | Every failover becomes a 503, and the caller's retry has the same defect |
| Request ids, deduplicated by the shard | Replicated state per client, which only a timer can bound |
| Name an incarnation in every transmission | Chosen, in `8312d9a`. One number per tombstone, and one per shard |

## Details that mattered

- A create cannot carry the shard's counter as read at any time. If the stream exists then, its incarnation is below the
  counter, and the copy passes its tombstone. The shard issues a number only while the name has no configured stream.
- The client does not try a plausible number first. After a lost reply it could not tell an old tombstone from that of
  its own create, and would have to answer `UNAVAILABLE`. Its first transmission matches nothing, so that one is always
  safe to resend.
- A command that may be resent with another incarnation must not be overtaken, so the stream's later commands wait.
- A trim that is refused as beyond the tail can succeed later through an unanswered copy. It is reported as `UNAVAILABLE`.

## Cost and limits

These commands take one more round trip to the leader, with their payload. Plain appends skip it through a cache. The cost
was not measured; attempts do not pay it.

An `open` whose attempt started more than the clock skew margin after its stream's close is refused while the stream
exists, and accepted after the delete. So is a delayed copy of it. The store cannot tell it from a new workflow, and it
publishes nothing without a commit.

The lookup is a first copy with an incarnation that no stream has, and omits records of over 1 KiB in total. Plain appends cache the incarnations of 16,384 streams.
