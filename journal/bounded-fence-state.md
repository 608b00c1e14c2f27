# What a stream remembers

## Problem

Fences must last forever in constant space, and a repeated commit should return its offsets, which no constant space
can do forever.

## Decisions

**Fences and outcomes are separate.** A task at or below the highest one that has no entry is finished, so finishing a
task deletes state and refuses more. Outcomes only choose the reply to a late commit or abort. Dropping one turns that
reply into `ALREADY_RESOLVED` and cannot admit a write.

**Eight outcomes per producer.** One list per stream would let busy children push out the owner's outcome. Looking the
answer up in the commit index would need a second index by epoch and a disk read on apply. Neither was built. An outcome
takes 13 bytes in the chained-run test, because the writer id is stored as a 64-bit fingerprint; eight make up 104 of the
row's 142 bytes. Eight is a judgment, not a measurement. A producer that decides more attempts than that during one
failover gets `ALREADY_RESOLVED` for some resent commits, which a client must treat as decided.

**A closed stream keeps eight outcomes.** The commit most likely to be repeated on a closed stream is the one that
closed it, and the producer rows are gone by then. The close copies the closing producer's outcomes, or the owner's, into
the stream row.

**Differences instead of absolute numbers.** With plain varints a row would gain a byte per outcome whenever the run
number or the offset gained seven bits. Storing them relative to one fixed-width value keeps the row at 142 bytes after
each of 10,000 runs. The [later format](shard-loop.md), which is the same in memory and on disk, takes 167 bytes.

**An abort may create a stream.** An abort that overtakes the first open needs somewhere to store its fence. A tombstone
at the attempt's start time would also refuse every other producer or concurrent task that started earlier. A hidden
stream could never be listed, closed or deleted. So it creates an ordinary empty stream whose content type is still
open. The cost is that a reader sees an empty stream slightly early.

**One deadline per stream, as a lower bound.** Keeping the earliest attempt deadline exact would need a heap per stream.
Instead an open lowers the bound, deciding the last attempt clears it, and maintenance recomputes it with one scan. A
stream that always has some undecided attempt pays one needless log operation per timeout period.

**Start times may be one hour ahead.** A future start time delays only the reuse of that one name, because a tombstone
reaches the shard's horizon only after its threshold is a grace period old. A tight bound would instead refuse every
open while a shard's time lags the engine's clock.

A stream with producers of 0.2.0 or earlier, other than its owner, retains 8 outcomes for each even after a close.
