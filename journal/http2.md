# HTTP/2

A browser opens six HTTP/1.1 connections per origin, across all tabs. Six tails therefore blocked every other request to the application.

## A stream is a connection

Netty's `Http2MultiplexHandler` gives each stream a channel. That channel gets the same `HttpConnection` as a socket, its own memory account and a permit of `--max-connections`.
Timeouts, refusals, the eviction of stalled readers and token expiry thus have one implementation, and each ends one stream. Only the decoder differs (`RequestInput`).

| Option | Why not |
| --- | --- |
| One memory account per socket | A proxy's socket would be the largest holder, so a full pool would close 1,000 readers at once |
| Netty's `Http2StreamFrameToHttpObjectCodec`, pausing a stream with `autoRead` | Netty then queues the stream's frames, and each retains its socket read without a charge. `Http2StreamCodec` copies the data into the charged body, and withholds the window instead |
| `Upgrade: h2c` | RFC 9113 deprecates it, and Java's `HttpClient` sends it by default, so existing programs would have changed protocol. The project's own users of that client select HTTP/1.1 |
| WebSockets over HTTP/2 (RFC 8441) | Without that setting, Chromium opens an HTTP/1.1 connection for the socket, which keeps its direct reads and writes |

The port's detector recognizes the preface, with or without TLS. HTTP/1.1 gains one comparison per connection.

## What Netty's defaults would have done

- It closes a connection after 200 resets in 30 s. Behind a proxy, each leaving reader is a reset. The limit is now 10,000 in 10 s, and `AbandonedRequests` bounds their work.
- The connection's window equals one stream's, so an upload that waits for memory would stop all others. It is now 1 GiB, and the streams' windows bound the memory.
- Closing a stream whose last frame is queued sends no reset and frees nothing. An evicted reader would have waited forever.
- A starting node must answer `/healthz` in HTTP/2 too, because ALPN has selected it by then.

An `SseWriter` pauses its cursors while a write is incomplete, so a delayed flush would have turned each live event into a read from storage. Each stream may instead have one write of up to 4 KiB
that is reported as complete at once. The socket is flushed after the loop's task.

A reader that gives up on a silent stream reuses its connection, where HTTP/1.1 opened a new one. After a silent loss of that connection, a page with one URL depends on the browser's own detection. That was not measured.

## Behind a proxy

Saltgrove at scale 0.03 (4,500 readers, 9,800 appends/s) ran on three nodes with HAProxy 2.6 and the generator, on nine CPUs of a shared VM. The readers spoke HTTP/1.1 to HAProxy, with `http-reuse always`
and `option http-no-delay`. Each row is one run of 25 s after 20 s of warm-up, with no violation. All three missed latency limits, and the direct run had the worst p99, so these runs do not rank the latencies.

| To the nodes | HAProxy, cores | Nodes, cores | The nodes' sockets | Commit p99, ms |
| --- | --- | --- | --- | --- |
| Direct | | 1.89 | 5,563 | 49 |
| HTTP/1.1 | 0.27 | 1.94 | 5,583 | 26 |
| HTTP/2 | 0.31 | 2.02 | 950 | 43 |

The guess that shared writes would save CPU was wrong at this scale. With 950 sockets, each had about five readers, so probably few events shared a write. A larger scale was not run.
