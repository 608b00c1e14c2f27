# With TLS, a burst of uploads was still reset

An independent model-run review of the fix for [upload bursts](upload-bursts.md) completed 1,400 TLS handshakes with a node with a heap of 512 MiB, and then sent
a `POST` of 20 KB with a valid token on each connection. About 470 were closed without a response. Release 0.2.0 answered all.

**Cause.** TLS yields a whole record of up to 16 KiB, or several after a large read. `ProtocolDetector` charged them on top of the handshake's 16 KiB.
Each connection thus grew from 20 to at least 36 KiB, and evicted those that waited for their loop with an unread token.

**Fix.** On a TLS port, each read takes at most 2 KiB until the endpoint has the connection, so the detector holds less than 20 KiB. The handshake's charge covers
that input, and the connection's charge stays at 20 KiB. All of 1,400 uploads of 20 KB got 204, as did all of 1,600 of 200 KB.

The review also suspected that `Account.close` leaks its share of the migration backlog. It keeps that share on purpose, because a closed channel stays in its loop's queue.
Only an exception from the endpoint's selection could have leaked it, so the migration now starts after that. No trigger is known.

**Cost.** A first record takes up to nine reads. An incomplete record that follows it is not charged until the endpoint takes over: under 2 KiB, or up to 16 KiB during a node's handshake.
With 1,650 handshakes before any request, the oldest connections are still closed.

**Test.** `ConnectionBurstTest.tlsUploadIsChargedNoMoreThanItsHandshake`.
