# TLS provider

## Problem

With the JDK's provider, TLS took 28% of the nodes' CPU samples outside the compiler, on `saltgrove.toml --scale 0.02` while readers were still
connecting. Handshakes were the largest part. They all run on one accept loop, so their cost bounds how fast readers can fail over.

## Options

Other work saturated the eight CPUs of all runs, so no latency is valid, and each variant ran once. The two runs of a row ran at the same time,
except in the last row. The certificate had a P-256 key.

| Figure | JDK | BoringSSL (netty-tcnative) |
| --- | --- | --- |
| CPU per new connection in five rounds of `ConnectionBenchmark`, ms | 7.9, 4.4, 3.0, 3.9, 2.7 | 3.9, 2.0, 1.6, 1.5, 1.2 |
| Saltgrove at scale 0.01 after 70 s: TLS's share of samples | 15.0% | 14.9% |
| The same: server CPU per append, µs | 254 | 259 |
| Saltgrove at scale 0.02 after 45 s: TLS's share, with BoringSSL for outgoing connections too | 28.5% | 12.1% |

**BoringSSL halves the cost of a connection, and gains nothing on an established one.** The guess that it would also encrypt small records
faster was wrong: SSE writes spent 1.4% in the JDK's engine and 1.7% in BoringSSL's.

BoringSSL for outgoing connections failed two checks. It cannot connect to a node with a P-521 key, which would stop such a cluster after its upgrade.
It also reports a wrong host name as "General OpenSslEngine problem".

## Decision

Accepted connections use BoringSSL, and outgoing ones the JDK's provider. The client library gets no new dependency.

Two options were not built:

- Writing and reading past `SslHandler`, as `DirectSocket` does without TLS. Netty's code around the engine takes 4.6% of the samples, which
  bounds the gain, and a second user of the engine would have to repeat the handler's logic for closing and key updates.
- Session tickets that all nodes share. A reader that fails over connects to another address, for which its client has no session.
