# Timeouts of the TypeScript client

## Problem

A reader needed 15 s to leave a silent node. A write waited 10 s for each try, so its 30 s allowed three. Behind nginx with
one of three nodes paused, all three tries of some request often went to that node, and the attempt failed.

## Options

| Option | Result |
| --- | --- |
| A short `proxy_read_timeout` with `proxy_next_upstream` | Not built. Below a node's own 5 s, one slow shard would mark healthy nodes as failed |
| Parallel copies of a slow request | Not built. They multiply the load exactly when the surviving nodes are slowest |
| A timeout that doubles from 2 s | Not built. It allows five tries in 30 s, so 1 request in 243 would still fail |
| A timeout that grows by a quarter from 1.5 s, or from three times the last latency | Chosen. It allows nine tries |

The shipped nginx configuration waits 6 s even after the client has left, and then takes the node out of rotation. The reader
asks for a keep-alive every 1.4 s and reconnects after 2.1 s of silence.

## Measurements

Three nodes ran on one shared host, and one was paused with SIGSTOP. The variants ran at the same time, in three runs.

| 400 attempts over 20 s | Failed attempts | Median duration (ms) | Slowest success (s) |
| --- | --- | --- | --- |
| Old client, nginx with default timeouts | 45, 46, 48 | 10,093, 20,082, 20,086 | 60, 60, 70 |
| New client, nginx with default timeouts | 0, 0, 0 | 3,117, 3,089, 3,083 | 28, 21, 28 |
| New client, shipped configuration | 0, 0, 0 | 36, 24, 16 | 7.0, 7.5, 7.0 |

| 100 readers | Slowest, from the pause to the end marker (ms) |
| --- | --- |
| Old client, on the paused node | 15,113, 15,058, 15,087 |
| New client, on the paused node | 2,206, 2,166, 2,182 |
| New client, through the shipped configuration | 6,410, 1,769, 2,121 |

The first run through nginx misses 3 s: reads alone never mark a node as failed, so a reader can reach the paused node
several times. In the other two runs, few readers were on that node. The keep-alives' CPU cost was not measured.

## Serverless runtimes

Attempts share a batch timer and its request. In `workerd`, the runtime of Cloudflare Workers, 7 of 20 concurrent invocations
were canceled as hung while they waited for another invocation's timer. There, and in Vercel's Edge Runtime, each attempt
now sends its own requests.
