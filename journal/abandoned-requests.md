# Requests whose client has stopped waiting

## Problem

A gateway bound an HTTP request to the incarnation that was current when it read the request. A `DELETE` that waited in the
socket of a paused node therefore deleted the stream that its client had created since. Close, trim, plain append and create had
the same defect, and so did the cluster's `drain`, `activate`, `remove` and `recover`. [Delayed copies](delayed-copies.md) had
covered only the resends of our own channel.

## Options

| Option | Assessment |
| --- | --- |
| Require an incarnation from every client | Breaks the stock Durable Streams clients. Offered as `Stream-Incarnation` instead |
| Check the connection, then bind | A pause between the two binds the next incarnation |
| Bind, then check the connection | Chosen. The incarnation existed while the client was connected |
| Also refuse what was read around a pause | Chosen, for clients that time out without closing, and for a close that is not yet visible |
| Suspect each connection's first request after a pause | Not built: an idle pooled connection would get a 503 up to 75 s later |

## Details that mattered

- Plain appends use a cached incarnation and have no round trip. They are checked in a task after the socket read, which
  by then has delivered a close that was queued behind the request.
- The detector runs on the watchdog's loop. On an I/O loop, any long task would count as a pause and cause 503 responses, although
  the kernel still reports closed connections then.
- An I/O loop can resume before the detector's timer fires, so an overdue timer counts as a pause too.
