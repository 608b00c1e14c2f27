# An independent audit of the promises

## Problem

The simulation and the benchmark share one engine, one client and one checker with the product. A misreading of a promise
would be in all of them, and the simulation leaves out the HTTP gateway, Netty and RocksDB.

## Options

| Option | Assessment |
| --- | --- |
| Run the existing engine and checker on processes | `ClusterKillTest` does. It shares their assumptions |
| A generic linearizability checker | Not built. Payloads are unique and commits return offsets, so the order needs no search |
| A small HTTP client and checker, written from the documentation before reading the server | Chosen |

The four test classes took 71 s together on a shared 32-core machine at a load average of about 45.

## Findings

No promise was violated. There were two defects:

- Operations ignored each other's fields, so that a client can reuse one base object. But `open` or `prepare` with
  `records` returned 200 and dropped them, and `commit` ignored `"close": true`. Those two fields are now refused.
- The benchmark decided from commits alone whether a reader fell behind during an outage. A provisional reader whose
  tokens stalled, on a stream without a commit in that interval, gave no sample in any metric. Late provisional records
  now count. This was found by reading the code, and its effect on the reported p99 was not measured.

## Planted bugs

Each was applied to the source of a separate checkout, and run once.

| Bug | How the audit failed |
| --- | --- |
| An overlapping resend stages the wrong slice | `EXACTLY_ONCE`, `FIXED_OFFSET` |
| `open` does not fence its predecessors | `SUPERSEDED_REFUSED` |
| Recovery does not wait for the last member | A node halted in the stale-majority phase |
| `prepare` ignores attempts in doubt | The successor prepared before the lost commit |
| A purge does not raise the horizon | The zombie's `open` succeeded after the purge |
| A close withdraws prepared attempts | The lost commit was never listed |
| A trim does nothing | 200 instead of 410 |
| The leader logs refused appends | The zombie's append never got a reply |

I expected the third to reach the checker as lost records, and the last to reach the disk search. Both stopped the test
earlier. The search has a positive control instead: it must find an accepted payload on all three nodes.

## What it cannot time

From outside, a leader cannot be killed exactly between the durable close and its notification. The test has one reader
discard what it receives until the leader is dead, so its end marker must come from the new leader.
