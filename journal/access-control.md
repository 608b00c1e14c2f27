# Access control

## Problem

One port serves browsers, workers and replication. Agent output is private, an `EventSource` cannot set headers, and the
append path has only a few microseconds per record.

## Options and choices

Only the chosen options were built; the others were rejected by reasoning.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Node identity | Mutual TLS: it makes a certificate authority mandatory, even on a private network | An HMAC challenge below `Network`, so replication, the controller and the simulation are unchanged |
| Secrets | One for nodes and tokens: each application server that signs tokens could then write to the Raft logs | Two files, which must not share a line |
| The gateway's credential | An admin token, which would cross the network and expire | The node handshake, on the client service too |
| Binary checks | A signature check per request | One per connection, then a prefix comparison per request |
| Binary expiry | A rejection, which fails every request in flight | A plain close. The client reconnects with a new token and resends; only an expired token is then rejected |
| HTTP checks | A signature check per operation of a batch | A bounded cache of valid tokens, dropped at each key reload |
| Handshake thread | The first I/O loop, whose readers a reconnect burst would stall | A separate accept loop. Its one thread bounds the rate of TLS handshakes |

## Failures

- With TLS, three nodes formed a cluster while every client connection failed. After moving a socket to its loop, the
  listener replayed the first bytes from the head of the pipeline, where the TLS handler took the plaintext for
  ciphertext. Nodes were spared, because their handshake leaves no bytes to replay.
- A comparison of plaintext, tokens and TLS on `saltgrove.toml --scale 0.02` gave no usable figure: the 32-core machine
  had a load average of 200, and all three runs hit a 120 s limit. At a load average of 40 to 70, TLS reached a
  commit p99 of 10 and 14 s in two of three runs, while the other modes stayed under 1 s. In a profile, most of
  the top frames were the JIT compiler's. Its threads run at low priority, which may leave the cipher code uncompiled on
  a busy host; that is unconfirmed. A quiet machine did not show it, and gave the figures in `docs/performance.md`.
  TLS uses the JDK's provider; netty-tcnative is the first thing to try if it is too slow.
  Single 10 s runs at scale 0.002 (465 appends/s) had no violation in any mode, but were too short and noisy to compare.
- Sixty concurrent 4 MB uploads ended a node with a 256 MiB heap with an `OutOfMemoryError`. The body budget was 32 MiB for
  each of four I/O threads, whatever the heap. With a node-wide budget of 1/16 of the heap, nodes with 256 MiB, 512 MiB and
  1 GiB survived 600 such uploads (the launcher had also changed its collector by then). They accepted only 10, 24 and 54
  and answered the rest with 429, because partial bodies compete for the budget. Four at a time, all 150 succeeded.
