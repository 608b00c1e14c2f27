# Shard time

## Problem

Shard time that runs ahead expires committed data early. Shard time that lags refuses every `open`
as starting in the future, and gives tombstones too low a threshold. A monotonic clock avoids the
first, but loses all downtime, and an idle shard loses the time since its last entry at each restart.

## Options

These were compared by reasoning, and the choice is checked in `DeadlineTest`.

| Rule | Flaw |
| --- | --- |
| The later of the last entry's time and the wall clock | One forward step expires data |
| Slew toward the wall clock | At 1%, a day of downtime takes 100 days to recover |
| Trust the wall clock unless the replica has followed a live leader | A replica cannot tell replay from live entries |
| Catch up to the wall clock as it was at start-up, plus monotonic time | Built first. A node that starts with a wrong clock and is elected expires data |
| Catch up only as far as a second source agrees | Chosen |

The second source is the wall clock of a majority of the voters. That alone would never follow a
legitimate forward step, such as the first synchronization after boot, so the start time in an `open`
counts too. Two clocks that are wrong in the same direction can still move shard time forward.
