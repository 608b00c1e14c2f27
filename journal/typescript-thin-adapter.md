# The TypeScript plugin sends its own completions, and reads no history

## Problem

The plugin had 2,743 lines, most of which searched histories for a stream's name and polled them for an attempt's stamp. Only 30 of 100
[random programs](adapter-conformance.md) were exact. Temporal keeps a completion out of the history while a workflow task runs, so a
local activity delayed commits by its whole duration.

## Decision

The workflow interceptor computes the stream generation and passes it in headers. The outermost activity interceptor encodes the result, prepares, sends
`RespondActivityTaskCompleted` with the writer id in its identity, commits on the reply, and throws `CompleteAsyncError`. Every other case goes to the resolver.

| Question | Choice | Rejected |
| --- | --- | --- |
| How to encode the result | The SDK's `AsyncCompletionClient`, on a connection that only captures the request. Codecs, type information and external storage work unchanged | Calling the payload converter, which repeats SDK internals |
| When to encode it | Before the `prepare`, so an unusable or oversized result is a plain abort | After it, which needed a revocable stamp and a wrapped failure converter |
| What NOT_FOUND means | Nothing by itself. The native connection resends calls, and offers no way to turn that off, so the resolver decides | Aborting, which would lose a completion whose reply was dropped |
| How to confirm the run's end | One long poll for the closing event, which also tells whether a retry or cron run follows | A description, which must be repeated because the sink runs before the task's completion is sent |
| How to be outermost | Insert the interceptor in `runWorker` | Refusing later plugins |
| How `separateChildStreams` reaches the sandbox | A second interceptor module | A webpack definition, which an application's hook can replace |
| Timeouts | Ask the resolver once per start-to-close period | Describing the run from the worker |

## Measured

`test/temporal-latency.js`, from an activity's return to a committed reader, with three nodes and Temporal's development server on 32 shared CPUs.

Each cell is the range of three alternating runs, at a load average of 50 to 90, so only the last row and the calls differ beyond the noise.

| Workload | Release 0.3.0: p50; p99 in ms | Calls | Now: p50; p99 in ms | Calls |
| --- | --- | --- | --- | --- |
| 40 executions of one activity | 25 to 118; 64 to 463 | 202 to 207 | 15 to 43; 27 to 111 | 40 |
| 40 executions of 25 activities | 23 to 47; 62 to 277 | 1,171 to 1,220 | 21 to 42; 87 to 154 | 40 |
| A fan-out of 500 | 43 to 53; 165 to 272 | 385 to 465 | 25 to 39; 86 to 157 | 1 |
| 20 executions, beside a local activity of 7 s | 5,440 to 5,895; 6,256 to 6,436 | 639 to 670 | 15 to 20; 22 to 38 | 20 |

One run at a load average of 20 gave 11 to 13 ms at p50 and 16 to 31 ms at p99 in all four rows.

The plugin now has 1,071 lines, of which 872 are code. The aim of 600 was missed: the position header with its old versions takes 110, and the
in-memory output, the usage errors and the naming rules 200.

## Wrong guesses

- Detaching activities only after 128 had been *abandoned* does not bound the header, because one fan-out can abandon thousands at once. The count includes pending ones.
- Deleting the stamp codec looked safe. But histories hold results with its metadata entry, which an application's codec may authenticate, so a decoder remains for replays.
- A failure for every `STREAM_CLOSED` would also end workflows whose stream is expiring, because an expiry closes before it deletes. The plugin checks the end reason.
- The first lookup returned the name of a deleted generation, whose reader would have waited forever. It throws `FENCED`, as before.

## Replaced tests

`temporal-ownership`, `temporal-chains` and `temporal-long-chain` became `temporal-executions`, `temporal-children` and `temporal-upgrade`. Their cases for tentative claims,
the index stream, stamps' owners and lookups during a Temporal outage have no counterpart, because a write makes no lookup. The cases of `temporal-outcome-reader` and of the
worker's own timeout tested code that only the resolver has now.
