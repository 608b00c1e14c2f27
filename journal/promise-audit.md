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
   its parent's reaction got offset 0. `2b120a9` fixed it, with a test that failed before.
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

## The third audit, at `fc72dda`

Another model that wrote none of the product covered what the second audit had left out, and the code that had changed
since. It found no wrong answer, one client defect, and misses of the 500 ms target. `MixedLoad` holds its checks, and
`SecuredFaultsTest` runs them on local processes.

| Promise | Check | Planted bug, run once | How it failed |
| --- | --- | --- | --- |
| Everything holds over TLS, while tokens expire every 8 s | `TranscriptChecker` | None | See finding 1 |
| A request without a sufficient token has no effect, in any node state | `AccessProbe` | A write grant allows a delete | Success instead of 403 |
| A plain append is stored at most once | `PlainStreamCycles` | The client resends one without a producer | A duplicate |
| A delayed copy never affects a later incarnation | `PlainStreamCycles` | Commands name no incarnation | A stream was missing when it had to exist |
| A provisional reader that is behind at a commit gets every record | `LongAttempts` | The commit event comes up to 5 records early | `IDENTICAL_SEQUENCE` |
| Visibility within 500 ms | `VisibilityProbe` | None | `MixedLoadChecksTest`, on invented samples |

The load is too light to open the merge window. A build with the window always open held 7,482 appends, and passed.

### Separate machines

Three four-core VMs served `MixedLoad` with 12 streams, beside `saltgrove.toml` at scale 0.01, over TLS and a tunnelled
network. Power losses dropped unsynced writes. A latency runs from a task's scheduled `open` to a Java reader, so it is an
upper bound on visibility. The benchmark reported no violation in any run. It missed its latency limits, but was not told
of the faults, and so also timed readers on failed machines.

| Run | Faults | Result | p99 | Worst 5 s window |
| --- | --- | --- | --- | --- |
| 1 | On one machine at a time: a pause; partitions from the servers, from everyone, and one-way; a slow disk; a power loss; a graceful restart | **Failed** on finding 1. The transcripts passed; the other checks did not all finish | 996 ms | 2.8 s |
| 2 | A replaced machine; two that join, with a pause meanwhile (6 to 12 shards); a power loss on all five. Tokens lasted 60 s | 219,905 records and 4,684 plain incarnations were right | 11.9 s | 4.7 s before the power loss, 13.8 s in it |
| 3 | As run 1, with a trial fix for finding 1 | 283,725 records and 5,632 plain incarnations were right | 491 ms | 2.9 s |

### Findings

1. **A late handshake fails all of a Java client's requests.** A paused node resumed and rejected a hello whose token had
   expired meanwhile. The client took that as final, although its supplier had a fresh token, and 7 of 24 timed writers
   failed. It now reconnects if the rejected hello is over 2 s old; `ChannelTokenTest` covers that.
2. **A pause of one node during a move stopped a shard for the whole 5 s.** The shard had begun to copy itself to a joining
   node 5 s earlier. Its leader, which was not the paused node, stepped down and led again 0.2 s after the resume. This was
   seen once. Another voter was probably [still being rebuilt](slow-rebuild.md).
3. **The end of a partition costs more than its start.** After a machine had been cut off from servers and clients, the
   next window had 2.8 s in run 1 and 2.9 s in run 3. Clients kept [stalled connections](partition-healing.md).
4. Other windows above 500 ms: up to 1.0 s before any fault, 1.2 s in the pause, 1.6 s with the slow disk, 1.0 s at the end
   of the one-way partition, 0.6 s around the replacement, and 1.0 s as machines joined.

### All audit tests

Each ran on a quiet six-core VM. The 97 default tests passed, and so did `PromisesUnderFaultsTest` with five replicas,
`TopologyFaultsTest` (seeds 1 and 11), `SecuredFaultsTest`, `WatchdogTest`, `AttemptHandlesTest` and two memory tests.

The stalled-reader test failed with a repeated record. Its own reader was wrong: it kept an attempt's provisional copy when
`records` arrived. With that corrected, 15 runs passed, and 8 of them met that case.

Three runs at earlier commits failed while starved of CPU, none with a wrong answer:

| Run | Failure | Cause |
| --- | --- | --- |
| `TopologyFaultsTest`, seed 11, load average 66 | No listing for 90 s after the power loss on all nodes | The logs were not kept, and the cluster did recover. See [below](#the-listing-that-never-arrived) |
| The same on one core, to reproduce that | Two nodes could not listen after that power loss. The others took about a minute to start | The test's ports were in that VM's ephemeral range, and a client apparently connected to itself |
| `SecuredFaultsTest`, load average 66 | A reader got no first subscription within 5 s | An undocumented timeout, which java-client.md now states |

### Tests that were changed

| Change | Verdict |
| --- | --- |
| `5d45a5e`: `ClusterCommandsTest` accepts 8 to 12 shards | Rejected. The old test raced the planner, but the range passes without a balancing split. `4029eb4` waits, and expects 9 |
| `867b2f4`: `ControlPlaneTest` accepts 20 to 30 shards | Rejected for the same gap. `4029eb4` asserts the leader balance |
| The restorations above, and reused names in the simulation | Accepted: each is at least as strict as what it replaced. The exact shard counts are observed, not derived |
| A simulation with 24 workflows and a tiny budget may drain for 60 s | Accepted as added coverage with a minimum rate. It is looser than the original 15 s |
| The simulation compares members with the running replicas | Accepted: the old check waited for a descriptor that a disk loss had erased |
| `127bd83`: the soak measures the live heap | Accepted: that is the limit's definition. It no longer sees a heap that only grows in size |
| `c43a69d`: `OverloadTest` uses six seeds | Accepted: stricter for the product. The planted bug must show in only one of them |
| `224a726`, `1339da4`, `8c42f68`, `299a35f`, and format changes | Accepted: they follow a removed operation or changed behavior, with exact values |

### Not covered

Full-scale load, a merge window that real saturation opens, and key rotation during faults. TLS bypasses the direct socket
calls, so only the local plaintext tests reached those. The TypeScript and Temporal clients, overload, the soak, and the
deadlines for isolation were not audited again.

## The listing that never arrived

`TopologyFaultsTest` with seed 11 failed in the same way in both runs on two cores beside eight busy loops, though before the
power loss. It was no outage. A page of a listing queried up to 256 shards in sequence, and the audit's client gives each try 1 s.
As the shards split, every try took longer than that. A probe every 6 s measured this with 17 or more shards:

| | Median listing | Median `describe` | Result |
| --- | --- | --- | --- |
| Before | 1.50 s | 0.11 s | Timed out after fault 5 of 12, with about 27 shards |
| `59f5606`: a page ends after 250 ms | 0.35 s | 0.11 s | Reached fault 10, past the power loss, with 80 shards. It was then stopped |

Querying the shards in parallel was not built: each query's limit depends on the previous results. A page of records is still
bounded only by its size, and one exceeded the 1 s when two such tests shared the two cores.

## The fourth audit, at `74bc17a`

A model that wrote none of the product started again from the documentation. It found no wrong answer, five defects that cost
time or disk space, and misses of the 500 ms target.

The checker had gaps. It accepted a zombie's `prepare`, a replay's `open`, any content in a withdrawn attempt, and provisional
records after the end marker. `TranscriptCheckerTest` now shows each being rejected, two as `REPLAY_REFUSED` and `STAGED_CONTENT`.

| Promise | New check | Seen failing |
| --- | --- | --- |
| Packed records read back unchanged, after any resend or trim | `SimilarRecords` | Invalid JSON, with a planted prefix limit of 128 |
| Listings of attempts and streams are complete during faults | `IdleAttempts`, now in `MixedLoad` | Missing streams, when a page that ends on time drops its cursor |
| A checkpoint that reuses a write loses nothing | `LogRetentionTest` | No recovery after a kill, with the marker planted at the applied index |
| A restart needs no snapshot, and the log stays bounded | `LogRetentionTest` | Findings 3 and 5 |
| An idle cluster fails over within 500 ms, without a stale read | `IdleFailoverTest` | Finding 4 |
| Temporal records keep program order through evictions and cancellations | `RandomWorkflowTest`; 136 seeds passed | A timeout, without replay suppression. With `11bca4b` reverted, 60 seeds passed, so only `EarlyResumptionTest` covers those defects |

### Findings

| | Defect | Found by | Fixed in |
| --- | --- | --- | --- |
| 1 | An outage's log ignored free space, so one dead node could fill the other disks | Reading | `d6f6305` |
| 2 | After a long outage, a snapshot transfer could not hold its log | Reading | `8664b3f`, independently |
| 3 | A restarted node copied each quiet shard that it had led, because its peers had forgotten the term of the last released entry | `LogRetentionTest` | `7690c7a` |
| 4 | Failover from idle took 540 ms. Six samples now took 264 to 404 ms | `IdleFailoverTest` | `39c4609` |
| 5 | A quiet group's last entry held up to eight times the retained log, without any fault | `LogRetentionTest` | `524173e` |

I first blamed my own test for finding 5, because reused files are longer than their segments. Measured by position, it failed at
the same size, and always on the controller's leader. An earlier failure was the test's: its load outran an outage limit of 64 MiB,
which is now 256.

### Separate machines

Four-core VMs served `MixedLoad` with 12 streams and tokens, over a tunnelled network, beside `saltgrove.toml` at scale 0.02 in
run 1 and 0.01 afterwards. Every run had a pause, two-way and one-way partitions, a slow disk, a power loss on one machine, and last
a power loss on all. In runs 2 and 3, two machines joined the first three, one was replaced, one was being drained at that last power
loss, and nodes shed leadership. They used `--split-bytes=200000000 --repair-delay-seconds=20`.

| Run | Commit | Variation | Records, all right | 5 s windows with a p99 over 500 ms, outside the loss of all machines | Longest delay in that loss |
| --- | --- | --- | --- | --- | --- |
| 1 | `22d5ac1` | 16 busy loops at a higher priority on one machine | 528,713 | 5 of 59: 558, 787 and 605 ms after the pause; 5,771 and 1,250 ms with the busy loops | 23 s |
| 2 | `22ec766` | TLS; from 6 to 17 shards | 396,640 | 1 of 50: 521 ms, 30 s after the restart | 13 s |
| 3 | `74bc17a` | From 6 to 29 shards | 492,942 | 1 of 57: 577 ms, as a one-way partition began | 37 s |

- The starved leader was replaced only after 6.4 s, and logged no handover.
- In run 3, one node took 30 s to listen, and its shards waited for it. The others took 4 to 14 s. Its log had reached about 1.4 GB,
  presumably during the replacement. I suspect the time to read that log, but did not measure it.
- The timed readers are Java clients, which follow the leader. The benchmark's HTTP readers saw 4 to 8 s during the partitions of
  run 1; it was not told of the faults, and so also timed readers on failed machines. It found no violation in any run, but missed
  its limits and was invalid.

At `74bc17a`, every test of the package passed on six-core VMs, including the opt-in ones, five replicas, a zombie's pause of 30 s,
and `TopologyFaultsTest` with seed 22. Seed 21 had passed with compression at `09f7432`.

### Tests that were changed

| Change | Verdict |
| --- | --- |
| `1c6ed08`: `OverloadTest` hides busy time | Accepted: same seeds and limit, and the handover is intended. With busy time, six seeds had exactly one election each, and none in two minutes with all nodes starved |
| `3d0f37b`: five tests set `--outage-log-bytes=0` | Accepted: that is their former retention. No test ran the extension then; `40b8ac8` and `LogRetentionTest` do |
| `a89eabc`: half of the seeds pack records | Accepted as added coverage. In those seeds, the search for fenced payloads is sure to see only an append's first record |
| The 15 s drain, Linux's retransmission limit, `b65f0ed` | Accepted: stricter |
| New thresholds and formats in unit tests | Accepted: they follow changed behavior, with exact values |

### Not covered

Full-scale load, key rotation, the TypeScript client, overload and the soak. Temporal was tested without node faults. The fixes
of findings 1 and 2 have simulated tests only.

## The fifth audit, at `3db98fc`

A model that wrote none of the fixes repeated the faults that were known at `6dd22e6`, over HTTP on local processes. Each ran
once on each commit, with libfaketime for the clocks.

| Fault, with variants | `6dd22e6` | `3db98fc` |
| --- | --- | --- |
| A delete, close, append or trim waits in a paused node; 30 requests | 26 changed the new stream | None did |
| An attempt from before a delete is resent; 7 variants | 6 committed | All were fenced |
| One, two and then all clocks are two days ahead | All 100 streams were deleted | None was |
| A node's clock is two days behind | It was ready, and accepted an expired token | Neither |
| A node has another cluster's `store/` | 14 of 60 streams were wrong | Refused. Six variants were refused or rebuilt |
| One bit is flipped in each log | Unavailable, with no files kept | Salvage restored all 60 streams |
| A reset founder; a `--join` list with two clusters | A second cluster; registered in both | One cluster; refused |
| A tenant lists among 200,000 streams; foreign tokens | Cursors held other names; accepted | No name; 401 |
| A node restarts 15 s after a machine's loss | Still down after 26 s | Served again in five variants |

The last took 3.5 to 14.9 s from the process's start, at a load average of about 60. In the three runs above the limit of 10 s, the
node's start took most of that, and its logged recoveries under 1 s each. Two repeats on a later commit took 3.0 and 7.3 s.

### Findings

1. **Silent loss.** A [damaged majority](damaged-directories.md#a-damaged-majority) recovered from a lagging replica, and lost
   30 of 60 streams. It now waits, and a salvage restored all 60. Two empty disks still lose them silently.
2. The salvage of a truncated log called every shard intact while 20 of 30 streams were lost. It now warns of the missing range.
3. Not fixed: a single-replica node whose `store/` was deleted stays unready instead of refusing to start. Salvage restored it.

### Tests that were changed, up to `48562b7`

| Change | Verdict |
| --- | --- |
| `RandomizedShardTest` checks deadlines against the replica's clock | Looser: that check passed with a stopped clock. Shard time now has a lower bound too |
| `SplitDurabilityTest` and one `RecoveryTest` disable suspension | Accepted, with unchanged assertions. They show a real cost: by default, a suspended voter cannot replace a second failed one. `SuspensionTest` asserts that wait |
| `ClusterCommandsTest` forces another node's recovery | Accepted: the same assertions, and the old case must now recover by itself |
| `PressureTest` and `OverloadTest` no longer expect one full disk to refuse writes | Accepted: intended. `FullDiskTest` makes the old checks without a majority that has space |
| `DeadlineTest` no longer counts downtime; `ReferenceModel` fences from the delete | Accepted: the old expectations were the faults |
| `AttemptFaultsTest` waits for the quarantine's deletion | Accepted: the same searches, and one more assertion |
| `refusedWriteBlocksTheWorkflowTasksCompletion` closes the stream itself | Accepted: a reused workflow id is no longer refused |
| `TestShard.crashNode` closes the replica | Accepted: that also ends a follower's subscriptions, and flushes nothing |
| `ChannelBatchingTest` and `BatchingAdvisorTest` expect a longer linger | Accepted: the same window of 8 ms, and exact values |
| A retry test of `PeriodicScanTest`, and `HeapSizePolicyTest`, are deleted | Accepted: `ResolverTest` covers the retry, and the policy is gone |
| Even simulation seeds read through a gateway, and two fault kinds are new | Accepted. Each seed now draws another run, and every planted bug is still caught |
| Two audits wait for `/v1/node`; limits, formats and token claims | Accepted: they follow changed behavior, with exact values |

## The sixth audit, up to `83d2b61`

A model that wrote none of the product checked the changes since `3f950d3`. It found no violated promise. One opt-in test and one
simulation seed fail, and neither was changed.

A new HTTP client, which is not in the repository, derives each record from its stream, epoch and sequence, and compares every
delivered byte. It has three content types, records of up to 280 KB, stalled and reconnecting readers, zombies, replays, streams with
expiries, and a forbidden operation in each batch. It reported violations when its writer sent another stream's records.

| Local check | Result |
| --- | --- |
| An upgrade from `6dd22e6` under load, once after SIGKILL and once after SIGTERM. Then a pause, an empty and an old disk, two kills of all nodes, and in one run a damaged log and store | 245,294 records were right |
| Two empty disks, or an empty and a damaged one, beside a lagging replica, also after another restart | All 240 reads got 503 |
| EC and RSA keys are replaced under the same key id; a secret is removed; the JWKS is invalid, then empty | No cached token outlived its key |
| 20,000 binary appends on handles that are rebound among granted and other streams | Exactly the 11,704 forbidden ones were refused |
| 24,000 TLS connections, a quarter of them plaintext or aborted in the handshake | No growth in resident memory or open files |
| The package's tests, including the opt-in ones | 118 of 119 passed; see finding 1 |

### Separate machines

Three clusters with tokens, one with TLS and one with 16 MB of stream memory, each grew from three to five four-core VMs while their
shards split and moved. Two also served `MixedLoad`, and `saltgrove.toml` at scale 0.015.

| Commit | Faults | Records of the new client | Records of `MixedLoad` |
| --- | --- | --- | --- |
| `0ca1d42` | A pause, three partitions, key reloads, a power loss, an empty disk, a drain, and three power losses on all machines | 1,593,102 | 822,206 |
| `83d2b61` | Busy loops, a damaged log, a cut link, a slow disk, a power loss on all machines, and an isolation of 12 s. One cluster's clocks were all two days ahead | 1,111,938 | 613,420 |

All records were right, and no stream expired early. Outside the losses of all machines, one 5 s window of the Java readers exceeded
500 ms, with 543 ms. The longest delay was 24 s, across two such losses 14 s apart. The HTTP client saw up to 6.3 s in partitions, which includes its own
timeout of 4 s. The benchmark found no violation, but was not told of the faults, missed its limits and was invalid. The busy loops caused no logged handover.

### Findings

1. **`LogRetentionTest.outageExtendsTheLogUpToItsLimitAndOnlyForAWhile` stalled in both runs.** It pauses each node in turn while it reads all records.
   In the second run, the first pause took 14 s, so that node was [suspended](voter-suspension.md). The next node was paused before the reinstatement had committed,
   and all seven groups waited for it. That wait is intended, and newer than the test. guarantees.md now lists it. A replacement test should wait for the
   committed reinstatement between pauses. An empty `suspendedNodeIds` does not prove that commit.
2. **Seed 3010982, alone among 3,000,000 to 3,099,999, expires a stream early.** Two overlapping `CLOCK_STEP` faults put a majority at least
   6.4 s ahead at the founding, and all clocks were 7 hours ahead at the stream's creation. That is outside the promise's condition.
   `FaultScheduler` keeps only shared clock steps away from the founding, and should do so for overlapping ones too.

### Tests that were changed

| Change | Verdict |
| --- | --- |
| `5f74cac`: the limit of prepared attempts rose from 64 to 512 | Looser: the 66 dead workers of `PreparedFailuresTest` no longer reached it. `0ca1d42` tests the limit and its remedy, and fails if the limit is one higher |
| `4c97499`: a TypeScript reader's timeout may be 1 to 3 s, and a tail survives a shorter isolation | Accepted: the timeout is now random, and `reader-timeouts.test.js` has exact values. The isolation follows changed behavior |
| `d384418`: a planted bug in `OldDiskTest` causes a report instead of a wrong answer | Accepted: exact values, and stricter for the product |
| `02fdd1d`: the replication tests use the shared simulator | Accepted: the same limits and seeds, though each seed draws another run |
| Lingers, log rounds, idle periods, the recovery model's new scenarios, and the simulation's wait limit | Accepted: exact values of changed behavior, or added coverage |

### Not covered

Full-scale load, five replicas on processes, the TypeScript client, Temporal under node faults, salvage, overload, the soak, and clocks
that stay wrong for an hour. Hits in the row cache and the pacing of log rounds were not counted.
