# Shard time

## Problem

The first release had one time per shard. It drove deadlines, and it was compared with the start times of attempts. The
first use needs a time that never runs ahead, and the second needs one that includes downtime. That time never went
back, so every forward error was permanent.

An audit showed both consequences. One machine was two days ahead for 7 s while a worker on it sent `open`, and 15 of 100
streams with a TTL of 24 hours were deleted. After a majority restarted with such clocks, all were deleted, and later the
purge horizon fenced unused names.

## Options for one time

These were compared by reasoning.

| Rule | Flaw |
| --- | --- |
| The later of the last entry's time and the wall clock | One forward step expires data |
| Slew toward the wall clock | At 1%, a day of downtime takes 100 days to recover, and deadlines are 1% early meanwhile |
| Catch up to the wall clock as it was at start-up, plus monotonic time | Built first. A node that starts with a wrong clock and is elected expires data |
| Catch up only as far as a second source agrees: a majority, or the start time in an `open` | Released. The wrong guess was that the sources are independent. A worker shares its machine's clock, and machines share a time server |

## Decision: two times

**Shard time counts only measured time.** Downtime is lost, so deletion can be late. Removing the catch-up was not
enough: a replica's estimate only rose, so one that had measured more idle time than a restarted leader would have
shortened that leader's deadlines on election. A follower now adopts each entry's time, even an earlier one. An idle
shard logs an entry each minute, or daily restarts would keep its TTLs from ever passing.

**The wall clock is a logged reading that may go back.** The leader compares it on each tick and logs it when its offset
from shard time has changed by over 10 ms. A reading in every entry would have put a quorum computation on the append path.

| Threshold of a delete | Flaw |
| --- | --- |
| The wall clock at the delete | A delete under clocks that are two days ahead fences the name for two days |
| The shard time of the delete, converted with the current offset | Each downtime moves all thresholds forward, and a forward step fences live streams that inherited one |
| The earlier of the two | A backward step lowers every threshold and admits zombies |
| The earlier of the two, and a lower offset counts only once it has been stable for an hour | Chosen |

The hour is a judgment. A longer one resists longer errors, but delays fixed expiries after downtime for as long, and
the reuse of names in a cluster that was founded with wrong clocks.

The start times that a stream accepted are kept apart and never lowered, so an attempt that opened stays refused under any
clock while the tombstone exists. The tombstone is kept until that time is a grace period old, so it fences one name only.

## The close time was the wrong threshold

The released threshold of a closed stream was its close time, so that the name could be reused at once after the delete.
An attempt that started between the close and the delete was refused, but its resend after the delete committed the
deleted answer again. The threshold is now always the delete time. Entries of version 5 replay with the old rule, because
they can hold an `open` that only the old rule accepts.

Ten of the 19 cases in `DeadlineTest` failed before this change.

## Measured on processes

Three nodes ran under libfaketime, with real monotonic clocks. They held 50 streams with a TTL of 24 hours and 50 with a
fixed expiry in 24 hours. The faults ran in this order, once for each version.

| | Release 0.1.0 | Two times |
| --- | --- | --- |
| Streams left after one node and a worker were two days ahead for 7 s | 65 | 100 |
| That node's `/readyz` meanwhile | 200 | 503 |
| Streams left after two nodes restarted two days ahead | 0 | 100 |
| Of 30 names deleted meanwhile, those usable 3 s after the correction | 0 | 30 |

## What remains

If a majority restarts with clocks that are behind, the shard's wall clock lacks the downtime. A delete then does not fence an
attempt that started within that time before it and has not opened. No source of the missing time exists, but such an
attempt is [refused while its start time is in the future](bugs/future-start-after-delete.md).

## Peers' clocks

A frame's wall clock is old by an unknown delay, so a paused or starved node would have seen its peers as behind. The
frame's echo bounds that delay by the round trip, and the estimate is the time in that range that is nearest to the local clock.

A node that is behind could have refused all tokens. Clients connect to leaders directly, so one wrong clock would then have
stopped its shards, and hidden its metrics. It uses the median clock instead.

The tombstones of names that are deleted while a fast and an unknown clock set the wall clock are kept longer by that error, so that the purge horizon fences no other name.
