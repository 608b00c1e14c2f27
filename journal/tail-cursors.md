# Readers are cursors that reconcile

## Problem

A reader has to catch up, join the live flow, stall, survive a leader change and resume on another node, with no gap or
repeat, in both views. A queue per reader would grow with the write rate for as long as a browser tab sleeps. These options
were compared on paper; only the chosen one was built.

## Options

- **Queue events during catch-up, then switch to live.** It needs a bound and a second path for overflow, and a third for
  the snapshot after a failover.
- **A live flag, with no per-reader state while it is set.** It saves a hash lookup per event. But a cursor could become
  live only when it matched the feed for all attempts at once, which may never happen on a stream with many parallel steps.
- **Keep what was delivered, and read the difference** (chosen). The state is an offset and a record count per undecided
  attempt. A live event that continues from there is passed on; anything else causes a read. New, stalled and failed-over
  readers share that path, and a surviving attempt continues where it stopped.

## Consequences

- A read can be newer than the feed. The cursor then waits for the feed, and starts no attempt's provisional records
  meanwhile: they could belong to an attempt that it has already delivered as committed.
- A shared feed can be older than a new reader's position. Each cursor therefore starts with one linearizable `Describe`,
  which also resolves `now` and finds trimmed or replaced offsets before the HTTP status is sent.
- Equal reads in flight are shared, so a large commit with many readers costs one read per page and I/O loop.
- The feed keeps no records. On a stream that commits more often than a read's round trip, a reader may keep paging
  instead of going live. It then gets committed records one round trip late, and may skip their provisional copies.

## Stalled readers, measured

On a three-node local cluster, 1,000 readers of one node stopped reading while 100 kB records were appended (one run).
After 150, 300 and 450 MB, that node's heap after a full collection was 167, 193 and 195 MiB, its replicas included, and
its direct buffers stayed at 15 MiB. Its committed heap reached 3.2 GiB, which was garbage: the heap had no small limit.

## Event ids

An id holds only committed positions. Including each attempt's count would let a resume skip the `reset`, but ids would
grow with the number of attempts and change with every token. Stream names are replaced by one hash of the sorted names,
because 100 names of 1 KiB do not fit in `Last-Event-ID`. An id marks a delivered end marker; without that, a resume at the
final offset could not choose between sending `end` and answering 204.

A character that is split between text records could also be carried in the id, but Durable Streams offsets have no room
for it. Both event streams instead read the preceding record when a text stream resumes.

## Long-poll timeout

The default was 20 s at first. The conformance suite has tests that wait for a long-poll's 204 and set no timeout of their
own, so they get the test runner's 5 s. The default is now 4 s, and `timeoutMs` raises it for a request.
