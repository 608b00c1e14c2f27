# Journal

Each entry records one [bug](#bugs), or one design decision: the problem, the options with their measurements, and what failed. An entry describes the
code at the time of its writing, and [the manual](../README.md#documentation) describes it now. Bold text below marks the entries
that a later one has replaced in whole or in part.

*Saltgrove* is the reference [workload](../docs/workloads.md), an agent platform with 400,000 appends/s, 3 million streams and 150,000 readers.

## Attempts, fences and time

| Entry | Decision |
| --- | --- |
| [bounded-fence-state](bounded-fence-state.md) | Keep fences apart from outcomes, and retain eight outcomes per producer, so that a row has a constant size |
| [generations](generations.md) | Give each execution its own stream under one name, with an alias, forks that copy, fences by chain, and one conversation |
| [lazy-expiry](lazy-expiry.md) | Commit the end of a TTL when a later request observes it. Requests carry their issue time, and tails hold leases. It replaces the grace period and the standbys of several bug entries |
| [speculative-state](speculative-state.md) | Check commands against an overlay that copies each producer on first access |
| [delayed-copies](delayed-copies.md) | Name an incarnation in every transmission of a plain command. **Partly replaced** by [shard-time](shard-time.md), which fences a deleted name from its delete, not its close |
| [abandoned-requests](abandoned-requests.md) | Bind an HTTP request to an incarnation, and drop it if its client has left or the node has paused |
| [shard-time](shard-time.md) | Count deadlines in measured time, and log the wall clock separately. **Partly replaced** by [fixed-expiry](fixed-expiry.md), in which no stable hour lets a date pass |
| [fixed-expiry](fixed-expiry.md) | Compare a fixed expiry with the earliest wall clock that was ever stable |
| [commit-ages](commit-ages.md) | Measure a commit's age by the clock offsets that dated it |
| [deadline-index](deadline-index.md) | Key the deadline index by shard and time, and divide it in the background after a split |
| [json-record-check](json-record-check.md) | Validate JSON records at the leader, with a recognizer that does not allocate |

## Replication and recovery

| Entry | Decision |
| --- | --- |
| [consensus-core](consensus-core.md) | Replace MicroRaft with a built-in Raft core |
| [recovery-rule](recovery-rule.md) | Make every restarting replica ask all members and copy the most up-to-date log. **Partly replaced** by [voter-suspension](voter-suspension.md), which does not wait for suspended voters |
| [voter-suspension](voter-suspension.md) | Suspend a failed voter, so that the others can restart without it |
| [lost-logs](lost-logs.md) | Record a lost log on disk, and wait for an operator if only lost logs can have held a commit |
| [rebuild](rebuild.md) | Seal a group that may have lost a commit, and replace it under a new id. Replaces forced recovery, the offline salvage and restore ids |
| [unlisted-voters](unlisted-voters.md) | Let a replica without a leader start the voters that the cluster map omits |
| [failure-detection](failure-detection.md) | Send heartbeats per node, from a watchdog thread while the shard loop is late |
| [failed-link](failed-link.md) | Transfer leadership to the third voter when the leader cannot reach a follower |
| [partition-healing](partition-healing.md) | Replace a stalled connection when its node becomes leader |
| [slow-rebuild](slow-rebuild.md) | Let the leader serve snapshots and retain the log for them, and show recovery in the status |
| [running-majority](running-majority.md) | Let a running majority serve, with a boot witness and an arbiter |
| [backup-witness](backup-witness.md) | Stop a replaced majority that reaches the backup |

## Placement and operations

| Entry | Decision |
| --- | --- |
| [placement](placement.md) | Put each shard within six consecutive machines of a ring |
| [metadata-distribution](metadata-distribution.md) | Send last-writer-wins records along a tree, and let clients request routes by region |
| [splitting](splitting.md) | Keep the parent's id and lower half, and continue the child's log at the split entry |
| [change-pacing](change-pacing.md) | Delay each move of a repair by a random time |
| [leadership-balance](leadership-balance.md) | Move leadership by loop utilization, at the receiver's request. **Partly replaced** by [slow-nodes](slow-nodes.md) |
| [cpu-starvation](cpu-starvation.md) | Detect starvation by run-queue time, and resign without a transfer. **Partly replaced** by [slow-nodes](slow-nodes.md) |
| [slow-nodes](slow-nodes.md) | Shed leadership and readers when two peers wait much longer for a node than for their other peers |
| [feature-levels](feature-levels.md) | A committed level gates formats, so that upgrades roll and can be rolled back |
| [continuations](continuations.md) | A stream and its continuations act as one for fences, order, closes and forks. A fork copies each side of a gap into its own generation |
| [continuous-backup](continuous-backup.md) | Upload each shard's committed log and snapshots, and restore them as a rebuild |
| [tiering](tiering.md) | Offload records by name, archive ended names through the log, and collect objects by deadline and bases |
| [erasure](erasure.md) | Rewrite logs, segments and objects in four passes per deadline |
| [commit-feed](commit-feed.md) | Number each shard's changes in a log that stays with the lower half of a split, and keep one sequence for each range in the cursor |
| [restore](restore.md) | A restore founds a new cluster id, and ends the streams that may lack commits |
| [commit-history](commit-history.md) | A replica keeps the positions around each skip of terms, so that no snapshot or removal discards the commits of an undeclared restore |
| [log-witness](log-witness.md) | A position outside the volume could detect a return to a snapshot. The first implementation was withdrawn |
| [founding](founding.md) | Create a cluster only when every seed answers that it has none |
| [status-probe](status-probe.md) | Ping the nodes for the status, instead of relying on the controller alone |
| [damaged-directories](damaged-directories.md) | Stamp every segment with its owner, and quarantine damaged files. **Partly replaced** by [lost-logs](lost-logs.md), which also waits after two empty disks |

## Storage

| Entry | Decision |
| --- | --- |
| [write-ahead-log](write-ahead-log.md) | Use one log per node, with a salted block per fsync and direct writes into recycled files |
| [block-copies](block-copies.md) | On a slow disk, sync a copy of each log block beside it, instead of `wal.end` after it |
| [group-commit-pacing](group-commit-pacing.md) | Seal, send and sync all shards in rounds whose interval follows the load, and whose phase the nodes share |
| [write-behind-batches](write-behind-batches.md) | Write all of a shard's applied changes as one batch |
| [chunk-storage](chunk-storage.md) | Store records in flat segment files, with RocksDB as their index. The `StoreBenchmark` that compared the layouts is deleted |
| [compression](compression.md) | Compress blocks with Zstandard at level -3 when they are written, unless they shrink by less than a third |
| [prefix-packing](prefix-packing.md) | Omit the prefix that a record shares with the previous one |
| [restart-and-rebuild](restart-and-rebuild.md) | Resume a snapshot after a lost connection, and give bulk reads half of the read threads. **Partly replaced** by [reconnect-storm](reconnect-storm.md), which gives bulk reads their own threads |
| [store-cpu](store-cpu.md) | Keep write batches open for 20 s, keep segment files open, and share the work of listings |
| [write-batch-length](write-batch-length.md) | Keep checkpoints and superseded deadlines from cutting write batches short |
| [stream-row-cache](stream-row-cache.md) | Keep the encoded rows of evicted streams, in proportion to the active ones |
| [large-backups](large-backups.md) | Verify, restore and collect 6,000 shards in bounded memory |

## Readers

| Entry | Decision |
| --- | --- |
| [tail-cursors](tail-cursors.md) | Keep a position for each reader instead of a queue, and read whatever the reader lacks |
| [sse-write-coalescing](sse-write-coalescing.md) | Hold provisional events under load, so that several share a socket write. **Partly replaced** by [write-priorities](write-priorities.md), which changes the order of writes, and by [event-loops](event-loops.md), which changes the delay |
| [http-request-cost](http-request-cost.md) | Trim the work of each HTTP append and new tail, and forward without a linger |
| [read-path-sizes](read-path-sizes.md) | Let TypeScript attempts share requests, and put no limit on concurrent catch-up reads. **Partly replaced** by [reconnect-storm](reconnect-storm.md), which changes the read threads |
| [reconnect-storm](reconnect-storm.md) | Run bulk reads on eight threads of their own, at a low priority |
| [rolling-restart](rolling-restart.md) | End a stopping node's tails gradually |
| [isolated-gateway](isolated-gateway.md) | Refuse new tails on an isolated node, and end the others gradually. **Partly replaced** by [reader-failover](reader-failover.md), which shortens that |
| [reader-failover](reader-failover.md) | Send frequent keep-alives only after provisional events, and hedge a reader's request |
| [reader-balancing](reader-balancing.md) | Queue connecting readers by the CPU pressure, and move readers to replicas and to nodes with fewer |
| [cut-link](cut-link.md) | End a tail whose leader has not answered for 2 s |
| [replica-tails](replica-tails.md) | Serve tails from the node's own replica, after a read index |
| [cold-staged-reads](cold-staged-reads.md) | Read one attempt of an evicted stream without loading the stream |
| [savepoints](savepoints.md) | Let a rollback name ranges of sequences, and resend the remaining records to readers |
| [provisional-resume](provisional-resume.md) | Let a resuming reader state which provisional records it holds |
| [reading-by-attempt](reading-by-attempt.md) | Find the last attempts by listing windows of commits forward, with no new index |
| [http2](http2.md) | Treat each HTTP/2 stream as a connection with one request, and let the events of a socket share a write |
| [stream-sets](stream-sets.md) | Give each stream of a large read its own ids and failures |
| [text-records](text-records.md) | Refuse partial characters, and send older ones as base64 |
| [compression](compression.md) | Compress a backlog in independent parts, and leave live events uncompressed |

## Clients

| Entry | Decision |
| --- | --- |
| [client-ordering](client-ordering.md) | Treat a refusal as final only once the stream's earlier commands have their results. **Partly replaced** by [request-order](request-order.md) |
| [request-order](request-order.md) | Let each command name its predecessor and a deadline, so that the leader orders a caller's commands |
| [client-batching](client-batching.md) | Let each node advise the clients' linger from its load. **Partly replaced** by [event-loops](event-loops.md), which changes how the linger is computed |
| [merge-window](merge-window.md) | Merge an attempt's appends for up to 200 ms at high rates |
| [worker-connections](worker-connections.md) | Connect to leaders directly, replace the least recently used of 16 connections, and relay only as a fallback |
| [writer-socket](writer-socket.md) | Carry the JSON operations of TypeScript and Python writers over one WebSocket, into a binary session. Without WebSockets, TypeScript appends share requests |
| [typescript-client-timeouts](typescript-client-timeouts.md) | Leave a silent node after 1.5 s for a write and 2.1 s for a read. **Partly replaced** by [reader-failover](reader-failover.md), which has the reader's timeouts |
| [ai-sdk-withdrawals](ai-sdk-withdrawals.md) | Show uncommitted output in one step, which `reset-step` removes |
| [chat-decisions](chat-decisions.md) | Let the answer's workflow decide every Stop, approval and page tool, and let pages only render its stream |

## Workflow engines

| Entry | Decision |
| --- | --- |
| [temporal-adapter](temporal-adapter.md) | Put the writer id in the completion's identity, and buffer the records of workflow code. **Partly replaced** by [temporal-task-binding](temporal-task-binding.md), which selects the buffer by event id, and by [temporal-stream-names](temporal-stream-names.md), which gives a child that outlives its root another stream |
| [temporal-task-binding](temporal-task-binding.md) | Select a workflow task's records by event id, and let later attempts prove a failure. **Partly replaced** by [activity-resets](activity-resets.md), in which no retry proves an activity's failure |
| [activity-resets](activity-resets.md) | Keep an activity's prepared attempts until it closes, unless their own worker withdraws them |
| [temporal-stream-names](temporal-stream-names.md) | Give the first execution the workflow id as its stream name, and add a run id for later ones. **Partly replaced** by [stream-name-claims](stream-name-claims.md), which claims in two steps |
| [stream-name-claims](stream-name-claims.md) | Claim a name tentatively, and confirm it after a second search. **Partly replaced** by [stream-ownership](bugs/stream-ownership.md), which caches no name, and by [thin-java-plugin](thin-java-plugin.md), which deletes the claims |
| [typescript-temporal](typescript-temporal.md) | Put the writer id in the result's metadata, and poll the history for it. **Replaced** by [typescript-thin-adapter](typescript-thin-adapter.md) |
| [typescript-thin-adapter](typescript-thin-adapter.md) | Send each completion from the TypeScript plugin, commit on its reply, and read no history |
| [langgraph](langgraph.md) | Give each try of a node a savepoint, and keep its records in the graph's checkpointer. **Replaced** by [langgraph-journal](langgraph-journal.md) |
| [langgraph-typescript](langgraph-typescript.md) | Wrap the loop of LangGraph for JavaScript, and save a task's records before its result. **Replaced** by [langgraph-journal](langgraph-journal.md) |
| [langgraph-journal](langgraph-journal.md) | Store each item before LangGraph's save, and replay what a resume loads |
| [python-package](python-package.md) | Run the asyncio client on a thread for blocking callers, and wrap the SDK's workflow runner |
| [lost-outcomes](lost-outcomes.md) | Let a resolver's pass move on after 1 s, and log each missing delivery in benchmarks |
| [resolver-groups](resolver-groups.md) | Divide the work among four leased resolvers, and follow the engine's list of ended workflows. **Partly replaced** by [mass-terminations](mass-terminations.md), which raises the bound |
| [mass-terminations](mass-terminations.md) | Exclude running workflows from the list, and let ended ones use ten times the rate of polling |
| [held-prepares](held-prepares.md) | Hold a prepare for up to 10 ms when it overtakes the previous commit |
| [resolver-wake-up](resolver-wake-up.md) | Queue what writers wait for in the leader's memory, and order producers without a list of children |
| [temporal-forks](temporal-forks.md) | Let the resolver fork, redirect or bind each generation once, without a cutover time |
| [thin-java-plugin](thin-java-plugin.md) | Compute the Java plugin's stream from its run's first event, and leave every history to the resolver |
| [resolver-listings](resolver-listings.md) | Share one snapshot among the pages of tailed streams, and sweep in larger pages |

## Overload and security

| Entry | Decision |
| --- | --- |
| [overload-control](overload-control.md) | Limit the rate of new attempts when loops run late. **Partly replaced** by [full-disk](full-disk.md), which keeps writing beside one full disk, and by [admission-queue](admission-queue.md), which deletes the rate limiter |
| [full-disk](full-disk.md) | Let a full follower skip appends, and move its replicas away one at a time. After a failed write, release a reserve and recover in the same process |
| [replica-copy](replica-copy.md) | Copy records in file order, and resume from a position in the source's segments |
| [scrubbing](scrubbing.md) | Rebuild a damaged row from a peer's records, and discard nothing |
| [connection-bursts](connection-bursts.md) | Most slow commits of a burst waited in the generator's sockets; start resolvers after a random delay |
| [admission-queue](admission-queue.md) | A leader holds writes by age, has a reserve of memory, and starts attempts as others finish |
| [order-of-priority](order-of-priority.md) | Defer work by one pressure level, and refuse opens only after all other work has yielded. **Partly replaced** by [admission-queue](admission-queue.md), which deletes `AttemptRateLimiter` |
| [saturation](saturation.md) | Delay acknowledgements and provisional records on a saturated node, to keep commits fast |
| [receive-budget](receive-budget.md) | Reserve memory for a whole request before reading it |
| [response-memory](response-memory.md) | Bound unsent responses per loop, and close a stalled connection only while other reads wait |
| [access-control](access-control.md) | Authenticate nodes with an HMAC challenge, and clients with signed tokens |
| [tls-provider](tls-provider.md) | Accept TLS with BoringSSL, and connect with the JDK's provider |
| [token-audience](token-audience.md) | Derive the default audience from the cluster id |
| [listing-cursors](listing-cursors.md) | End a page at a hash boundary, so that its cursor reveals no name |

## Threads, CPU and heap

| Entry | Decision |
| --- | --- |
| [node-threads](node-threads.md) | Run one shard loop and several I/O loops behind one port. **Partly replaced** by [thread-governor](thread-governor.md), which removes the idle scheduling class, and by [event-loops](event-loops.md), which uses one loop on one CPU |
| [thread-governor](thread-governor.md) | Remove the idle scheduling class, which needed a privilege |
| [cpu-reservation](cpu-reservation.md) | Give each I/O loop of a busy node its own CPU |
| [write-priorities](write-priorities.md) | Write commits first, poll every 0.25 ms, and bypass Netty's pipeline. **Partly replaced** by [event-loops](event-loops.md), which changes the delays |
| [shard-side-cost](shard-side-cost.md) | Copy and decode entries in bulk; what the shard loop, the log and the store still cost |
| [shard-loop](shard-loop.md) | Address attempts by number, prefetch their state, and keep records in slabs. **Partly replaced** by [event-loops](event-loops.md), which changes the heap limit |
| [saturated-node](saturated-node.md) | Pin the loops of a saturated node to different CPUs, and reuse write batches for checkpoints |
| [garbage-collector](garbage-collector.md) | Use ZGC with compact object headers. **Replaced** by [event-loops](event-loops.md), which chooses Shenandoah |
| [heap-size](heap-size.md) | Size the heap from the live data and the allocation rate. **Replaced** by [event-loops](event-loops.md), which uses a constant soft limit |
| [jit-warm-up](jit-warm-up.md) | Lower the inlining limits, and compile the leader's code on a scratch shard |
| [idle-cpu](idle-cpu.md) | Tick every 100 ms on an idle node |
| [half-load-faults](half-load-faults.md) | Run the faults at half load with one node per machine |
| [returning-node](returning-node.md) | Stop extending the log once a voter has caught up, and spare a new leader its clients' pings |
| [huge-pages](huge-pages.md) | Use huge pages for the heap, with less evacuation against the stall of their first touch |
| [page-touches](page-touches.md) | Touch fewer memory pages per append, because more prefetching gains nothing. **Partly replaced** by [io-loop-cost](io-loop-cost.md), whose prefetching does |
| [io-loop-cost](io-loop-cost.md) | Decode after all receives, prefetch from flat lists, and shorten the linger and the event hold. The number of sends is near its lower bound |
| [send-thread](send-thread.md) | Under CPU pressure, send readers' deferrable output from a second thread, and start resumes faster |
| [object-reuse](object-reuse.md) | Pool operations and event buffers, but nothing that crosses threads |
| [event-loops](event-loops.md) | Keep the I/O loop and its CPU affinity, derive the delays from one load meter, and use Shenandoah |

## Testing

| Entry | Decision |
| --- | --- |
| [package-layers](package-layers.md) | Divide the three largest packages into layers, and let a test reject cycles between packages |
| [history-checker](history-checker.md) | Use one simulated engine and one incremental checker, with records that verify themselves |
| [adapter-conformance](adapter-conformance.md) | Check the plugins of all languages with one driver, against Temporal's histories |
| [simulation](simulation.md) | Simulate whole clusters under random subsets of faults, and plant bugs by patching bytecode |
| [engine-edge-cases](engine-edge-cases.md) | Assign each of 33 edge cases of workflow engines to the protocol, to the adapter, or to neither |
| [wait-bound](wait-bound.md) | Fail a seed in which a request or tail waits 3.5 s beside a reachable quorum |
| [replication-testing](replication-testing.md) | Remove each Raft rule to check the tests, and script the cases that random faults miss |
| [promise-audit](promise-audit.md) | Check the promises with an independent HTTP client and checker |
| [library-assumptions](library-assumptions.md) | Compare each assumption about a library with its source |

## Benchmarks and measured runs

| Entry | Decision |
| --- | --- |
| [random-workloads](random-workloads.md) | Draw overlapping faults from a seed, and exempt only the windows without a majority |
| [load-generator](load-generator.md) | Give each generator thread its own streams, and time every operation from its schedule |
| [find-max](find-max.md) | Warm each trial's servers at half its rate |
| [peer-targets](peer-targets.md) | Drive Valkey and Kafka with the same engine, schedule and checker |
| [baseline](baseline.md) | Compare later versions with the tag `baseline` |
| [separate-machines](separate-machines.md) | Test power losses on separate machines, and time elections apart from reader failover |
| [packet-pressure](packet-pressure.md) | Merge appends and events while the round trips to all peers wait in queues |
| [where-the-time-goes](where-the-time-goes.md) | The time of the full load on 64 machines, by stage, phase and resource, beside its limit |
| [full-scale-runs](full-scale-runs.md) | Run the full load on separate machines, and probe only the replicas of shards with late work |
| [scale-out](scale-out.md) | Remove the costs that grew faster than the cluster, up to 1,000 machines |
| [unusual-loads](unusual-loads.md) | Skip the outcomes of parallel tasks, and let a reader's pages grow with its backlog |
| [soak](soak.md) | Measure memory growth by the live heap plus native memory |
| [cost-of-fixes](cost-of-fixes.md) | Keep the fixes of 0.3.0, although they raise latency |
| [thousand-machines](thousand-machines.md) | Found, upgrade and repair a cluster of 2,880 nodes |

## Bugs

[bugs/](bugs/) has one entry per bug, with the finder, the symptom, the cause, the fix or the reason for none, and the test.
[Known issues](../docs/known-issues.md) lists the open ones.
