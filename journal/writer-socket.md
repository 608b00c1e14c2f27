# One WebSocket for the TypeScript and Python writers

The TypeScript client called `fetch` every 5 ms, which cost five agents 0.4 to 0.5 cores, and the servers about twice the CPU of the binary protocol. The replacement had to pass nginx.

## Options

| Option | Result |
| --- | --- |
| The binary frames over a WebSocket | Not built. Both clients would need the codecs of refusals, stream descriptions and routes, and a table of error codes |
| A JSON endpoint beside the batch endpoint | Not built. It would repeat the session's token expiry, memory bounds, advice and batching of acknowledgements |
| JSON lines that the node converts to relayed requests of a binary session | Chosen. A client sends the same text over the socket and in a request |

An operation above 64 KiB takes a request. So the socket needs no reservation of memory and no upload timeout, and a large record delays no other.
The node sends keep-alives while a client waits, which lets the client leave after 1.5 s of silence without estimating its upload.

The first version fell back to requests only when the upgrade was refused. A test's proxy forwarded the upgrade and dropped the answer, as a simple Node.js proxy does, and every write failed.
Now any socket that does not open starts the fallback, and later tries run beside the requests.

## The fallback's batches

The first fallback sent a request for each append, and on a mocked uplink of 40 KB/s, 20 of 21 appends of 24 KB timed out. TypeScript's socket and fallback now share one batcher and one handling of results.
Each append keeps its own resends, whose jitter splits a failed batch. So the interval between requests grows with the unanswered ones, and an upload's deadline counts the uploads beside it.
A fixed limit on requests was not built: appends to one unavailable shard would have held them all.

## Server CPU

Saltgrove at scale 0.1 on three nodes with two CPUs each, on a shared VM. Each row is one run of each transport, without violations. The generator's lag also made the first WebSocket run and the third binary run invalid.

| Version | Cores, WebSocket and binary | Ratio |
| --- | --- | --- |
| Jackson parses each line, and every operation is relayed | 3.21, 2.20 | 1.46 |
| Names are parsed once per attempt, and a local append skips the relay | 2.70, 2.23 | 1.21 |
| With the interval below and later changes of the I/O loop, seven minutes apart on a busier host | 3.40, 2.49 | 1.37 |
| The same back to back, with a fifth of the idle streams | 3.18, 2.62 | 1.21 |
| Like that row, with pooled buffers for the session's frames | 2.55, 2.13 | 1.20 |
| The same again. The generator's lag made the binary run invalid | 2.47, 2.16 | 1.14 |

By the profiles, the templates cut parsing from 7.7 to 3.4 µs per append, and the local path saved about 1.3. The I/O loops still take 15 to 18 µs more than with the binary protocol:
about 7 for the relay, 5 for parsing and encoding, and 3 for Netty's pipeline and frame codec, which binary connections bypass. One socket was expected to save packets, but the sends cost the same.

The commit p99 was 37 ms against 36 in the second pair, 89 against 33 in the fourth, and 34 against 22 in the fifth. A `prepare` waits for its attempt's last acknowledgement, which the node delays to batch it.
Sending it behind that append, with a predecessor, would save that round trip. That was not built.

## Client CPU

A message costs a client far more than its records, because each wakes a cold process twice. With one message per record, five agents took 0.11 cores in both languages. The node therefore advises
at least 15 ms between messages. That raised the median from `write` to the page from 2 ms to 14 to 16 for twenty agents; with 10 ms it was 7 to 8. An attempt's first append does not wait.

Python's `write` took 30 µs per record in a worker. Yielding at most every 0.2 ms first gained nothing, because twenty busy activities made each iteration longer than that. Counting from the end of the yield, and
bypassing the queue between threads, gave 13 to 17 µs.

## Against Workflow Streams

One worker, three nodes with tokens, Temporal's development server and Chromium shared nine CPUs. Twenty agents wrote 50 tokens/s each. Workflow Streams 1.24.0 used its advised batches of 200 ms and a relay to the page.

| Least interval, and the host's load average | TypeScript, p50 in ms | Python | Workflow Streams |
| --- | --- | --- | --- |
| 10 ms, 26 to 35, two runs | 7.9, 7.9 | 8.1, 6.8 | 154, 154 |
| 15 ms, 77 to 93, one run | 15.8 | 14.3 | 177 |

In that last run, an unpaced worker wrote 94,000 records/s in TypeScript and 57,000 in Python. With five agents, the whole worker took 0.11 and 0.12 cores. Workers without the plugin took 0.10 and 0.04 in a quieter run.

## A second pass over the clients

All runs shared a host with a load average of 30 to 90, and figures drifted by a third between them.

| Change | Its own gain |
| --- | --- |
| orjson encodes Python's plain values | 6.7 to 0.8 µs per record, in a microbenchmark |
| The activities of an event loop share one schedule of yields | Measured only with orjson: a paced `write` added 1 to 2 µs instead of 3 to 4 |
| A Python writer starts its task when the interval ends | 0.19 to 0.12 cores for 300 agents, in one concurrent pair. Nothing for five agents |
| TypeScript serializes without a replacer | 0.22 to 0.20 cores for 300 agents, in that pair. Nothing for five agents |

Five agents stay near 0.11 cores, of which their own timers take 0.04. The profile is flat; each sent message is answered by two, because local and relayed acknowledgements arrive apart.
Holding the first one would delay `prepare`, and a longer interval would cost the margin against Workflow Streams. Neither was built.

A paced Python worker averaged 39,600 records/s before and 37,500 to 41,300 after. That measure includes about 3 s in which Temporal's development server starts the 100 activities:
it gave 43,300 for TypeScript, and 43,700 for Python without the plugin. Each activity's 12 s of records took 12.1 to 12.6 s.

Saltgrove at scale 0.1 took 4.11, 4.30 and 3.58 cores over the WebSocket, and 3.20, 2.80 and 2.67 with the binary protocol. All six runs were invalid, and had no violation.

## A wrong content type

The node first trusted an append's `contentType`, to save the query that a request needs. A model-run test then appended to a text stream as JSON, and the quotes were committed.
A socket now describes the stream before an attempt's first append, and again every 10 s. All figures above predate that query.
