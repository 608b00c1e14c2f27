# The age of a commit

## Problem

An `age` policy must trim by elapsed time, but a commit row has only `committedAtMs`: the shard time plus the wall clock's offset at that moment.
One offset for all commits was [early after a backward step, and late forever after a restore](bugs/clock-step-trims-new-records.md).

## Choice

A commit younger than the age has a time of at least *now minus the age, plus the lowest offset since then*. That holds whether or not any clock was right.
So every commit up to that cutoff is old enough, and so are all before it, which keeps the binary search safe when commit times do not ascend.

`ClockOffsetHistory` keeps the lowest offset since each shard time, as at most 16 ascending steps in the shard row. A 17th merges the two neighbors that add the least delay relative to their age.
A merge only lowers the cutoff. The finalization starts the history with the offset of the earlier rule.

| Option | Result |
| --- | --- |
| The shard time in each commit | Exact, but changes commit rows, extents and record objects, and every stored commit still needs another rule |
| Commit times that never decrease | One clock that is far ahead would date all later commits |
| The lowest offset ever read | One boot in 1970 would stop all age policies |
| The lowest offset within the age | Chosen. The others were not built |

## What it costs

- After a backward step, trims of a stream that is still written are late by the step, and by at most one age.
- A commit from a clock that was ahead looks young for that error, and can hold back the later ones.
- A commit from before a restore or a forward step waits for at most its age in shard time.
