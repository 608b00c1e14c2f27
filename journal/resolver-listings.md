# The CPU of the resolvers' listings

## Problem

The listings took about 1.6% of the nodes' CPU on Saltgrove at scale 0.06. A pass over the tailed streams was also quadratic, because each page
copied and sorted all of them.

## Result

The runs used `saltgrove.toml --scale 0.06 --warmup 70 --duration 45`, and the two builds alternated. Other jobs shared the eight CPUs, so every
run was invalid through generator lag and missed latency limits. No run had a violation. The shares exclude the compiler, and the listings' network work.

| | Before | After |
| --- | --- | --- |
| Share of the nodes' CPU samples, % | 1.45, 1.75, 1.56 | 1.10, 0.84, 0.88 |
| Slowest unreported outcome, s (limit 12) | 3.4, 6.4, 3.7 | 7.6, 3.1, 3.5 |

## Changes

The changes ran together. The shares are from the first pair of runs.

| Change | Effect |
| --- | --- |
| The sweep lists one page per second instead of ten, and paces its items | Its store scans fell from 0.44% to about 0.2% |
| The listing of tailed attempts filters before it builds items, with a hash set for each follower's report | 0.19% before, and about 0.12% after |
| The pages of a pass share one sorted snapshot, and absent streams have their own map | No gain at this scale. With 10,000 streams in pages of 10, a pass allocated 14.5 kB per stream, and now under 3 kB |
| Tailed streams are listed at twice the engine's rate instead of five times | Their store reads fell from 0.16% to 0.12% |

We had assumed that rebuilding the tailed streams was the largest part. It took 0.11%, and the sweep four times that. The remaining profile is flat.

## What failed

Larger sweep pages without pacing sent each page's requests to the engine at once, and `sweepClosesIdleStreamsAtTheConfiguredRate` failed.

## The sweep's pages

While few open streams were idle, each of four resolvers had 16,384 rows decoded per second to find 25 streams, which took [up to 0.55 cores](page-touches.md#bursts).
A page of the sweep now scans at most 64 rows per requested item, a tenth of that. The sweep keeps its rate while one stream in 64 is open and idle. We did not time the change.

An index of open streams by last write would cost a row per write batch and stream, which is more than the sweep now takes. At scale 0.15, all listings together took 0.6 of 50 µs per append.
