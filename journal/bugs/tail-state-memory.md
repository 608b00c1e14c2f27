# Tails with parallel attempts or long references exhausted the heap

An independent model-run test of the core tailed 100 streams per connection on a node with a heap of 256 MiB. With 30 open attempts per
stream, the node ran out of memory at about 100 connections. With references of 4 KB, it did at about 250.

**Cause.** A reader's attempts were charged in blocks of 32 per stream, rounded down, and without their producer names. A feed had a
constant charge, although it retained the stream's whole metadata and an entry for each attempt, even while its cursors were paused.

**Fix.** A feed drops the reference, and a cursor its copy of the content type. Attempts are charged one by one with their names, to the
reader and once to the shared feed. So are the content type and the end reason. A feed that cannot be charged fails its cursors with
`OVERLOADED`. The first 256 bytes per stream and 3 KiB per connection are not charged, so a full pool ends no tail that has one attempt with a short name per stream.

**Cost.** Tails with parallel attempts are refused earlier: the first case gets 429 after 77 connections. The second gets it after 316,
as tails with short references did before.

**Tests.** In `RequestMemoryTest`: `attemptsOfManyStreamsAreChargedToTheirReader`, `referencesOfTailedStreamsAreChargedOrNotRetained`,
`feedsOfPausedCursorsAreChargedAndReleased` and `fullPoolEndsNoTailWithOneAttemptPerStream`.
