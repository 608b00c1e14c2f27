# Checking commands against entries in flight

## Problem

A fenced payload must never reach the log. The fence that refuses it may itself be in an entry that is still being
replicated, so the leader needs a state that is ahead of the applied one. Readers need the applied one, and losing
leadership must discard the difference. A stream may have 65,536 active producers.

## Options

| Option | Verdict |
| --- | --- |
| Copy the stream's whole state | Not built: the cost follows the number of producers |
| Immutable state in persistent maps | Not built: each append would allocate a path through two maps on every replica, although only the leader speculates |
| Apply at once and keep an undo log | Not built: reads and checkpoints would have to undo uncommitted changes first |
| Mutable state, and an overlay that copies the header and then each producer on first access | Chosen |

The overlay can read through to an applied state that keeps changing, because that state only runs commands that the
overlay has run before. Both run the same code, so there is no separate check that could disagree with apply.

## Measurements

A throwaway loop measured thread CPU time and allocation, without storage effects: JDK 17, an AMD EPYC shared with
other work, three rounds after two warm-up rounds. The spread is that machine's noise.

| Operation | Time | Allocation |
| --- | --- | --- |
| Append, 1 active producer | 33-57 ns | 24 B (the response) |
| Append, 60,000 active producers | 36-38 ns | 24 B |
| New overlay and one append, 1 producer | 195-281 ns | 816 B |
| New overlay and one append, 60,000 producers | 179-238 ns | 816 B |
| Open, prepare and commit together | 332-586 ns | 1 KB |
| Encode a stream row; a producer row | 129-190 ns; 474-592 ns | 464 B; 784 B |

So a leader should keep the overlay while an attempt is open, and rows should be encoded per storage batch, not per
command. Copying or encoding a producer, and its open, prepare and commit, are linear in that producer's concurrent
tasks.

## What was wrong at first

The open reply was built by collecting and sorting all prepared attempts, and only then cut to 1,024. With 15,000
prepared child producers an open and prepare took 3.1-4.3 ms of the shard loop. An index ordered by attempt number
brought that to 88-138 µs (three alternating runs).

## Evidence

`StateMachinePropertiesTest` compares the state machine with a model that keeps the whole history. It also runs a leader
that applies late and evicts at random, a follower that restarts before each entry, and a replica that executes even
refused commands, and requires them to agree. Both properties passed on their first run, so twelve bugs were planted,
one at a time, to see whether they can fail. Each was caught within the first four seeds:

- a new fence, a timeout or a close withdraws a prepared attempt (three bugs);
- prepare ignores attempts in doubt; abort does not fence; commit leaves its task writable;
- no deduplication; no start time threshold; no entry for a concurrent task that has not opened;
- eviction of a producer with a change in flight; an overlay that reads an earlier incarnation; a trim that is not logged.
