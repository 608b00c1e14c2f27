# Cost of HTTP appends and new tails

## Problem

Every language but Java appends over HTTP, and 2,500 readers reconnect to each survivor of a machine's failure. `bench/run-http` now measures both.

Other work saturated the eight CPUs of all runs below. CPU per append varied by over 30% between rounds, and fell when the machine was busier, because
batches grew. The figures are therefore mostly shares of one profile's samples, without the compiler's threads. All runs used tokens.

## Appends

| Change | TypeScript batches, % before and after | One request per record |
| --- | --- | --- |
| Renew a cached content kind in place, instead of writing to a Guava cache | 3.0, 1.0 | 2.6, 0.8 |
| Look the token up once per request and millisecond, instead of twice per operation | 2.2, 0.7 | 2.1, 1.2 |
| Write replies without a JSON tree | 1.3, 0.4 | 1.6, 0.4 |
| Copy a body once | 0.8, 0.2 | 1.3, 0.4 |
| Check the epoch without streams (the share is that of all parsing) | 4.6, 4.1 | 4.9, 3.5 |
| All HTTP and token code, outside the kernel | 16.7, 11.5 | 22.9, 15.2 |

The last column overstates the gain, because its second profile had more wake-ups. The profile with a linger, below, had 17.3%.

Three clusters then ran at the same time, with `-XX:ActiveProcessorCount=2`. These are mean µs per append, with their range:

| Version | `typescript:450`, last five rounds | `http:120`, last eight rounds |
| --- | --- | --- |
| Before | 45 (41 to 52) | 187 (129 to 225) |
| After | 41 (35 to 45) | 173 (143 to 209) |
| After, with a linger of 3 ms on the gateway's channel | 43 (39 to 46) | 170 (145 to 200) |

The linger gained nothing measurable and would delay each append, so the channel keeps none. The kernel takes about half of the samples.

Rereading the key files emptied the cache of verified tokens every 5 s. The cache now survives while the keys are unchanged. That gain was not
measured, because the benchmark has one token.

An attempt's first append still costs a `Describe` round trip for its content kind. The `open` cannot supply the kind, because a repeated `open` may
name another type. `Opened` would have to carry it, which changes the wire format.

## New tails

A connection cost 2.5 ms in the first round of 2,500 readers, 1.2 to 1.5 ms in the next three, and 0.3 ms from the ninth on. The JIT compiler took 46% of
all samples in the ten seconds after the second round. **Compilation, not the path's design, is the largest cost of a reconnect storm.**

| Part | % of all samples | Outcome |
| --- | --- | --- |
| Registering on the accept loop and leaving it | About 2 | Kept. It was the first suspect |
| Two socket writes, for the headers and for the first records | 6.4 | Kept. One write would hold the headers back for a read of the store |
| Decoding and routing the request | 4.6 | Kept |
| Closing | 3.4 | Kept |

A tail now drops its header tables and body buffer instead of clearing them. With 900 readers of one stream, a connection retained 106 objects and
3.6 KB, from 118 and 4.0 KB.
