# A burst of uploads on new connections was reset, or exhausted the heap

An independent model-run review of the [connection budget](connection-memory.md) sent one `POST` on each of many new connections to a node with a
heap of 512 MiB. Of 2,500 with 20 KB and a valid token, about 700 were closed without a response. With 7,000 of 200 KB, the node exited with
`OutOfMemoryError`.

**Cause.** The accepting loop read the body too, and charged it as unauthenticated. The token is checked only on the I/O loop, which takes 16
connections per poll. A full pool evicted the oldest in that queue, and an evicted or closed connection kept its buffer until its turn.

**Fix.** `ProtocolDetector` stops after a read of 2 KiB, charges its buffer's capacity, and frees the buffer at a close. The port accepts nothing while
the queued connections take half as much as the pool. Unlike silent sockets, that queue drains without any action of the caller. Now all 2,500 got 204,
and the 7,000 got 204 or 429. The refusal at `--max-connections` discards input for 250 ms, since more of it is now unread.

**Cost.** While the port is paused, new connections of other nodes wait too. A burst that exceeds the pool before it sends its requests still loses
its oldest connections; with this heap that takes 1,650 TLS handshakes (1,600 fit), or by arithmetic over 8,192 sockets.
This fix missed [uploads with TLS](tls-upload-bursts.md).

**Tests.** `ConnectionBurstTest`.
