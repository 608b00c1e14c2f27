# Fixed expiries under clocks that stay wrong

## Problem

A shard trusted a wall clock once it had been stable for an hour. With a majority two days ahead for longer, a stream that was created
with a date one real day away was deleted early. `fixedExpiryWaitsForTheRealTimeWhileTheClocksStayAhead` failed both after a step and after
a restart.

## What a shard can know

Two histories give the nodes identical inputs. In one, the cluster is down for two days. In the other, it restarts at once with clocks that
are two days ahead and stay so. A rule that deletes on time in the first deletes two days early in the second. A rule that is safe in the
second is two days late in the first, for every later stream. Likewise, no rule is safe if all clocks have been equally ahead since the
founding.

## Options

Only the last was built.

| Option | Result |
| --- | --- |
| A longer stable period | The same loss for a longer error |
| Ask the clients for the date | Workers share their machines' clocks, and a browser sends no `Date` header |
| The lowest offset of any reading | Safe, but a majority that boots in 1970 for a few seconds disables fixed expiries permanently |
| The offset at the founding | Unsafe in a cluster that was founded with clocks ahead, corrected, and later ahead again |
| The lowest offset that was the first or stable for an hour | Chosen |

## Cost

Uncounted time now accumulates for fixed expiries: a development cluster that is stopped each night delays them by all those nights.
A late deletion can be made up by hand and an early one cannot, so that is the default. `--max-clock-error-ms` lets an operator state the
bound that the nodes cannot learn.

Tombstones still use the stable hour. An early purge deletes no record, and its fence moves to the purge horizon.

## Brief corrections

In simulation seed 3010982, the clocks were 6.4 s ahead at the founding, briefly right, and 7 hours ahead later. A stream expired 6.4 s early,
because the shard had dropped the right reading.

A shard now keeps its lowest reading since the last stable hour, if that is at most an hour below its lowest offset. If the next stable clock equals the
previous one, the reading was a backward step and is forgotten. Otherwise it is kept permanently. Entries of earlier releases apply as before.

A backward step of up to an hour therefore delays fixed expiries by its size: for an hour, or permanently if downtime or another step comes
first. Without the limit, one boot in 1970 would stop all fixed expiries.

In seed 65101339, at `4e8c065e`, the three clocks were right, 5.9 s ahead and 308 s ahead at the founding. A stream expired by their median before
any correction. If no majority agrees at the founding, the leader now logs the earliest clock as such a reading. A minority still cannot
overrule a majority that agrees.

## What stays open

Each case has a twin with the same inputs, which needs the opposite result. `DeadlineTest` has the first and the last as expected failures.

| Case | Twin |
| --- | --- |
| Clocks are over an hour ahead at the founding, briefly right, and ahead again | The founding clock was right, and a majority booted with clocks far behind after downtime |
| A majority is equally ahead at the founding, and is never right or returns to that error for an hour | The founding clock was right |
| A stream that is created after two days of downtime expires two days late | The cluster restarted at once with clocks that stay two days ahead |
