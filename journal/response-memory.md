# Response memory

## Problem

Requests had a memory budget, but responses had only limits for each connection. A stalled reader held one page, and a page holds at
least one record of up to 4 MiB. A read also counted as the 128 KiB that it asked for, so one reader of 100 streams could put 400 MiB
on an internal connection, which closes at 64 MiB. The reply to an `open` of 100 bytes can list 1,024 attempts.

## Options

These were rejected without a run:

| Option | Reason |
| --- | --- |
| Reserve the largest record for each read | It leaves a few concurrent reads per loop. A limit of 16 [doubled the catch-up time](read-path-sizes.md#every-reader-reconnects) |
| Close the largest holders at a hard limit | Slow but healthy readers would evict each other before any of them finished an event |
| Never close a connection, and only wait | A few dozen stalled readers would block large reads indefinitely |
| Drop a stalled reader's event and encode it again later | Half of the event is on the wire, and its records may be withdrawn or trimmed meanwhile |
| Shorten the lists in a batch's replies | A writer needs the whole list to order its output after other producers' |

## Choice

A read is sent optimistically. If its page does not fit on arrival, the page is discarded and the read is queued with its size now
known (`PageScheduler`). A stalled connection is closed only while another read waits (`OutputBudget`). Between the shard loop and a
binary connection, a large response that does not fit becomes a retryable refusal (`ResponseBudget`), and a leader bounds the lists
in its unsent replies (`AttemptListBudget`).

Each I/O loop has its own share, so HTTP accounting needs no lock. Output up to 16 KiB per connection is exempt, so an ordinary live
event costs only size comparisons. An encoding that readers share counts once; otherwise one large commit to a popular stream would
seem to fill the budget.

## Results

Single runs with 512 MiB heaps, on a shared machine with a load average near 50, so the times are rough. Clusters had three nodes
unless noted, and all readers used one node.

| Case | 0.1.0 | With the budgets |
| --- | --- | --- |
| 200 stalled readers of 4 MiB records in 20 streams | Out of memory | Another reader got 1 MB in 0.04 s. A reader of the 4 MiB records took 10.5 s at first, and 0.17 s afterwards |
| 3,000 stalled readers of 1 KB records in 60 streams | Survived | 1 MB in 0.96 s, then 0.03 s. At least 1,026 connections were closed |
| 6,000 of them in 30 streams | Out of memory | 1 MB in 1.5 s, then 0.06 s |
| 1,000 opens beside 1,024 prepared attempts | Out of memory | 31 succeeded, and the others got 429 or 503, in 1.2 s |
| One reader of 100 streams of 4 MiB, with one replica per shard | Internal connections closed; failure after 24 streams | 3.4 s |
| 200 concurrent plain reads of those streams | 18 got 503 | All succeeded in 7.0 s |
| Committed tail beside a provisional one, of 30 streams with 3,000 undecided attempts each, on one node | The snapshots closed the internal connection repeatedly. The committed tail took up to 4.8 s, and the provisional one got 503 | No connection closed. The committed tail took up to 1.1 s |

## Costs and remaining gaps

- The budget closes stalled readers before the heap would be exhausted, as the second row shows.
- A discarded page is read again, so a burst of large reads wastes some work.
- A provisional reader fetches each undecided attempt with its own read. In the last row it had 19 of 106 MiB after 28 s. On three nodes
  it had 22 MiB after 41 s, where 0.1.0 finished in 22 s. The heap was full, and stack samples showed the stream cache evicting and
  loading streams. [A later entry](cold-staged-reads.md) has the cause and the fix.
- A snapshot is one message, so one above the 64 MiB frame limit still cannot cross a socket.

## Queued reads

An I/O loop's request budget of 256 MiB counted each read with the bytes that it asked for. Eight connections with a full window of reads
filled it, and the loop then refused every other connection. A queued read holds no records, and the budgets above bound its result, so only
its own connection's window now counts those bytes. In one run each of Saltgrove at scale 0.25, clients logged 365 waits for that refusal
before, and none afterwards.
