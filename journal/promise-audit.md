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

## The second audit

After the client, the log and the record store were rebuilt for speed, the tests above still passed. But they used only
HTTP, records below 400 bytes, one task at a time and a fixed set of shards. So they reached no relay, segment compaction,
split or move. A model that wrote none of the product extended them, starting from the documentation.

| Promise | Source | Check |
| --- | --- | --- |
| The promises on content and order hold for Java workers and readers, through batching, relays, splits, moves and repairs | guarantees.md | `TopologyFaultsTest` |
| A child's output precedes its parent's reaction, and only parallel tasks may swap | Edge cases 25 and 30 | `CAUSAL_ORDER`, `PRODUCER_ORDER` |
| A listing has each prepared attempt once, and no committed one | http-api.md | `CURRENT_LISTINGS`; `IdleAttempts` after each fault |
| Compaction, snapshots and recycled log files lose no record | record-store.md | All streams are read again with each node stopped in turn |
| A relay applies the client's token | wire-protocol.md | `RelayPermissionsTest`, with its own encoder |
| Reused handles never mix attempts | wire-protocol.md | `AttemptHandlesTest` |
| An isolated node ends its tails with `failure` | http-api.md | `AttemptFaultsTest` |
| Shared TypeScript requests keep attempts apart | typescript.md | `node-failure.test.js` |

### Findings

1. **Wrong order.** The TypeScript writer ignored the prepared attempts that `open` lists. After a child's lost commit,
   its parent's reaction got offset 0. The auditor fixed it in `2b120a9`, with a test that failed before.
2. **A false promise.** http-api.md said that a batch's operations on one stream run in order. Under overload, a later
   attempt overtakes a refused `open`. The page now says so; the behavior is unchanged.
3. **Useless splits.** One stream above `--split-bytes` made its shard split repeatedly: from 32 to 46 shards after all
   writes had ended. `a88574a` bounds that.

Three other failures were the audit's own. HTTP attempts shared one writer id, which looked like a stale listing.
Abbreviated records broke a comparison in `BoundedMemoryTest`. And that test kept its finished tails, and ran out of a
2 GB heap.

### Does the load reach the new code?

One run had 72 snapshot installations, 40 added replicas and 33 deleted ones. Other runs used a temporary build that counted
responses, overwrote each released slab, used 4 MiB segments, and halted on a second put of a chunk key. All passed.

| Seed | Variation | Relayed responses | `OVERLOADED` |
| --- | --- | --- | --- |
| 4 | A limit of 2 connections | 22,316 | 0 |
| 5 | 1 MB of stream memory | 17,571 | 2,540 |
| 7 | After `0fb4124`, which relays only at the connection limit | 116 | 0 |
| 8 | At `154077e`, with every client treated as at its limit | 82,205 | 0 |

On five nodes, faults soon connect each client to every node, so the test as committed now relays little.

| Planted bug | How the audit failed |
| --- | --- |
| A relay skips the permission check | `RelayPermissionsTest`: a forbidden attempt committed |
| A writer treats other producers as parallel | `CAUSAL_ORDER` |
| A listing ignores streams that are not in memory | `IdleAttempts` |
| Compaction drops one row per step | Nodes halted on a missing segment |

### Tests that were changed

| Change | As strict? | Justified? |
| --- | --- | --- |
| `4b47eda`: 24 simulated workflows only with a budget above 1 MB | No: that load with a tiny budget is gone, and the seed now draws another run | Yes. At `b52297e`, seed 400174 fails, and finishes with twice the deadline. It was slow, not stuck |
| `628c73f`: `BoundedMemoryTest` accepts `OVERLOADED` | Yes: it checks each result, and still commits the full count | Yes |
| `6c06f01`: it accepts `FENCED` | No: it accepted any `FENCED`, and took the expected order from the server's offsets | It hid finding 2. Now `FENCED` needs a committed successor, and each producer's order is checked |
| `f41c25d`, `23ec1ca`: shard counts are ranges in three tests | No, but the bound on leader imbalance fell from 1.51 to 1.26 | Yes: balancing splits are new |
| `035b693`: the handshake test allocates its frame | Yes | Yes: `send` now accepts no other buffer |
| `b5706db`: 500 appends may take 9 entries, not 3 | No | Yes: 8 entries may be in flight |
| `117e6eb`: the producer row has 167 bytes, not 142 | Yes: still one exact size | Yes |
| `0fb4124`: `prepare` may take 280 ms behind a failed relay, not 2 ms | No | It follows the design, and the documented promise was removed. A relay's failure now costs up to 300 ms of the 500 ms target |
| `883ad11`: Temporal tests that need or start a resolver share a lock | Yes: no assertion or timeout changed | Yes: another test's resolver can commit the attempt. That fits the listing that once missed a prepared attempt, but was not reproduced. No listing in this audit missed one |

Every test that guarantees.md and edge-cases.md name exists. Each named method asserts its case, except that the test of
edge case 25 covers only the store's half. `CAUSAL_ORDER` now covers the client's.

### The repeat at `154077e`

All tests of the default run passed, and so did `AttemptHandlesTest` and the stalled-reader test. `TopologyFaultsTest`
passed on the temporary build, with seed 8: 44,086 committed records and 677 listings. On unmodified builds it had passed
at `9e4fc15` (seeds 2 and 3) and `8c882a3` (seed 6). The two other memory tests last ran, and passed, at `8c882a3`.

### Not covered

The machine was oversubscribed, so the audit checks no deadline under faults: not the 500 ms target, nor the times of
isolation and of the watchdog. A pause stops the watchdog too, so only simulated tests block the shard loop alone. Tokens
were tested without faults, and TLS not at all. A kill drops the log's unsynced writes, but not the record store's.

## After the second audit

`72b676e` and `29f716a` restored the tests that it had found looser.

| Change | Now |
| --- | --- |
| `4b47eda` | The load runs on every budget again; see [the simulation](simulation.md#coverage) |
| `0fb4124` | The 2 ms test is back, with its original options. A client at its connection limit, which that test never covered, gets 2 ms for a killed relay and 280 ms for a silent one |
| `f41c25d`, `23ec1ca` | Exact shard counts again in `ClusterCommandsTest` and at each of the planner's 135 sizes. In `ControlPlaneTest` the count depends on timing (26 or 27), so it keeps its range, and a new case bounds the leader imbalance |
| `b5706db` | Exactly 9 entries: a window of 8, and one for all other commands |
| `FailoverTest`'s settling time | Removed, after a fix to [the failure detector](failure-detection.md) |
| `ReplicaAudit`'s copy of the log | It reads the node's own log again, and opens it once |

**The record store's fsync.** The gap was larger than reported. With the segment fsync removed, none of 300 seeds reported
a violation. `PowerLossTest` now scripts the loss, which appears as a corrupt segment and not as a wrong answer. Test nodes
now also lose unsynced segment writes on a kill. RocksDB runs without its log, so a kill already lost its memtables.

**The watchdog.** `WatchdogTest` blocks only the shard loop of a node process. Five stalls of 700 ms caused no election,
and a lasting one did within 1.5 s.

**Batch order** stays as it is, because it gives no reader a wrong order. Overload refuses opens and records, and outcomes
only at a far higher limit. If a later attempt of the same producer overtakes an `open`, the earlier one is `FENCED`, as it
would be a moment later unless it were prepared. If it overtakes a `commit`, its `prepare` is `IN_DOUBT`. Attempts of
different producers are ordered only once one has completed in its engine, which needs the reply to its `prepare`, so the
other's `open` is in a later request and lists it. Waiting between attempts would cost one replication round for each.
