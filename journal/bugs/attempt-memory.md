# Undecided attempts could exhaust every replica's heap

An independent model-run test of the limits opened three tasks for each of 50,000 producers of one stream, with references of 4,096
bytes. After about 90,000 opens all three nodes, with heaps of 512 MiB, exited with `OutOfMemoryError`, and again after a restart.

**Cause.** Producers and tasks had separate limits, whose product exceeds any heap. The cache charged a constant per attempt, without its
strings and fences, and could not evict the stream anyway: a stream is loaded with all its undecided attempts.

**Fix.** `ProducerTable` keeps the size of its producers. A stream whose active producers exceed 256 KiB stays in memory, and
`AttemptMemoryLimit` refuses its opens once all such streams of the leader's node use 40% of `--stream-memory-bytes`. The check runs
before the log, so no entry applies differently and no format changes. A smaller stream remains evictable. While it has unwritten
changes, its size above 2 KiB counts as pending bytes.

A replicated limit in the state machine was rejected: it would have to be off for old entries, and cannot follow the node's heap.

**Cost.** Four more fields per loaded stream and two per producer. With a budget of 128 MiB, a stream reaches about 48,000 small undecided
attempts, by arithmetic, and not the 65,536 of `--max-active-producers`. See also [the limit after a restart](resident-limit-restart.md).

**Test.** `AttemptMemoryLimitTest`.
