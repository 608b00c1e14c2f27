# Journal

Each entry records one [bug](#bugs), or one design decision: the problem, the options with their measurements, and what failed. An entry describes the
code at the time of its writing, and [the manual](../README.md#documentation) describes it now. Bold text below marks the entries
that a later one has replaced in whole or in part.

*Saltgrove* is the reference [workload](../docs/workloads.md), an agent platform with 400,000 appends/s, 3 million streams and 150,000 readers.

## Attempts, fences and time

| Entry | Decision |
| --- | --- |
| [bounded-fence-state](bounded-fence-state.md) | Keep fences apart from outcomes, and retain eight outcomes per producer, so that a row has a constant size |
| [speculative-state](speculative-state.md) | Check commands against an overlay that copies each producer on first access |
| [delayed-copies](delayed-copies.md) | Name an incarnation in every transmission of a plain command. **Partly replaced** by [shard-time](shard-time.md), which fences a deleted name from its delete, not its close |
| [abandoned-requests](abandoned-requests.md) | Bind an HTTP request to an incarnation, and drop it if its client has left or the node has paused |
| [shard-time](shard-time.md) | Count deadlines in measured time, and log the wall clock separately. **Partly replaced** by [fixed-expiry](fixed-expiry.md), in which no stable hour lets a date pass |
| [fixed-expiry](fixed-expiry.md) | Compare a fixed expiry with the earliest wall clock that was ever stable |
| [deadline-index](deadline-index.md) | Key the deadline index by shard and time, and divide it in the background after a split |
| [json-record-check](json-record-check.md) | Validate JSON records at the leader, with a recognizer that does not allocate |

## Replication and recovery

| Entry | Decision |
| --- | --- |
| [consensus-core](consensus-core.md) | Replace MicroRaft with a built-in Raft core |
| [recovery-rule](recovery-rule.md) | Make every restarting replica ask all members and copy the most up-to-date log. **Partly replaced** by [voter-suspension](voter-suspension.md), which does not wait for suspended voters |
| [voter-suspension](voter-suspension.md) | Suspend a failed voter, so that the others can restart without it |
| [lost-logs](lost-logs.md) | Record a lost log on disk, and wait for an operator if only lost logs can have held a commit |
| [unlisted-voters](unlisted-voters.md) | Let a replica without a leader start the voters that the cluster map omits |
| [failure-detection](failure-detection.md) | Send heartbeats per node, from a watchdog thread while the shard loop is late |
| [failed-link](failed-link.md) | Transfer leadership to the third voter when the leader cannot reach a follower |
| [partition-healing](partition-healing.md) | Replace a stalled connection when its node becomes leader |
| [slow-rebuild](slow-rebuild.md) | Let the leader serve snapshots and retain the log for them, and show recovery in the status |

## Placement and operations

| Entry | Decision |
| --- | --- |
| [placement](placement.md) | Put each shard within six consecutive machines of a ring |
| [metadata-distribution](metadata-distribution.md) | Send last-writer-wins records along a tree, and let clients request routes by region |
| [splitting](splitting.md) | Keep the parent's id and lower half, and continue the child's log at the split entry |
| [change-pacing](change-pacing.md) | Delay each move of a repair by a random time |
| [leadership-balance](leadership-balance.md) | Move leadership by loop utilization, at the receiver's request |
| [cpu-starvation](cpu-starvation.md) | Detect starvation by run-queue time, and resign at once |
| [founding](founding.md) | Create a cluster only when every seed answers that it has none |
| [status-probe](status-probe.md) | Ping the nodes for the status, instead of relying on the controller alone |
| [damaged-directories](damaged-directories.md) | Stamp every segment with its owner, and quarantine damaged files. **Partly replaced** by [lost-logs](lost-logs.md), which also waits after two empty disks |

## Storage

| Entry | Decision |
| --- | --- |
| [write-ahead-log](write-ahead-log.md) | Use one log per node, with a salted block per fsync and direct writes into recycled files |
| [group-commit-pacing](group-commit-pacing.md) | Seal, send and sync all shards in rounds whose interval follows the load, and whose phase the nodes share |
| [write-behind-batches](write-behind-batches.md) | Write all of a shard's applied changes as one batch |
| [chunk-storage](chunk-storage.md) | Store records in flat segment files, with RocksDB as their index |
| [compression](compression.md) | Compress blocks with Zstandard at level -3 when they are written, unless they shrink by less than a third |
| [prefix-packing](prefix-packing.md) | Omit the prefix that a record shares with the previous one |
| [restart-and-rebuild](restart-and-rebuild.md) | Resume a snapshot after a lost connection, and give bulk reads half of the read threads. **Partly replaced** by [reconnect-storm](reconnect-storm.md), which gives bulk reads their own threads |
| [store-cpu](store-cpu.md) | Keep write batches open for 20 s, keep segment files open, and share the work of listings |
| [write-batch-length](write-batch-length.md) | Keep checkpoints and superseded deadlines from cutting write batches short |
| [stream-row-cache](stream-row-cache.md) | Keep the encoded rows of evicted streams, in proportion to the active ones |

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
| [cut-link](cut-link.md) | End a tail whose leader has not answered for 2 s |
| [replica-tails](replica-tails.md) | Serve tails from the node's own replica, after a read index |
| [cold-staged-reads](cold-staged-reads.md) | Read one attempt of an evicted stream without loading the stream |

## Clients

| Entry | Decision |
| --- | --- |
| [client-ordering](client-ordering.md) | Treat a refusal as final only once the stream's earlier commands have their results |
| [client-batching](client-batching.md) | Let each node advise the clients' linger from its load. **Partly replaced** by [event-loops](event-loops.md), which changes how the linger is computed |
| [merge-window](merge-window.md) | Merge an attempt's appends for up to 200 ms at high rates |
| [worker-connections](worker-connections.md) | Connect to leaders directly, and use a relay only beyond 16 connections |
| [typescript-client-timeouts](typescript-client-timeouts.md) | Leave a silent node after 1.5 s for a write and 2.1 s for a read. **Partly replaced** by [reader-failover](reader-failover.md), which has the reader's timeouts |
| [ai-sdk-withdrawals](ai-sdk-withdrawals.md) | Show uncommitted output in one step, which `reset-step` removes |

## Workflow engines

| Entry | Decision |
| --- | --- |
| [temporal-adapter](temporal-adapter.md) | Put the writer id in the completion's identity, and buffer the records of workflow code. **Partly replaced** by [temporal-task-binding](temporal-task-binding.md), which selects the buffer by event id, and by [temporal-stream-names](temporal-stream-names.md), which gives a child that outlives its root another stream |
| [temporal-task-binding](temporal-task-binding.md) | Select a workflow task's records by event id, and let later attempts prove a failure. **Partly replaced** by [activity-resets](activity-resets.md), in which no retry proves an activity's failure |
| [activity-resets](activity-resets.md) | Keep an activity's prepared attempts until it closes, unless their own worker withdraws them |
| [temporal-stream-names](temporal-stream-names.md) | Give the first execution the workflow id as its stream name, and add a run id for later ones. **Partly replaced** by [stream-name-claims](stream-name-claims.md), which claims in two steps |
| [stream-name-claims](stream-name-claims.md) | Claim a name tentatively, and confirm it after a second search. **Partly replaced** by [stream-ownership](stream-ownership.md), which caches no name |
| [typescript-temporal](typescript-temporal.md) | Put the writer id in the result's metadata, and poll the history for it |
| [lost-outcomes](lost-outcomes.md) | Let a resolver's pass move on after 1 s, and log each missing delivery in benchmarks |
| [resolver-groups](resolver-groups.md) | Divide the work among four leased resolvers, and follow the engine's list of ended workflows. **Partly replaced** by [mass-terminations](mass-terminations.md), which raises the bound |
| [mass-terminations](mass-terminations.md) | Exclude running workflows from the list, and let ended ones use ten times the rate of polling |
| [resolver-listings](resolver-listings.md) | Share one snapshot among the pages of tailed streams, and sweep in larger pages |

## Overload and security

| Entry | Decision |
| --- | --- |
| [overload-control](overload-control.md) | Limit the rate of new attempts when loops run late. **Partly replaced** by [full-disk](full-disk.md), which keeps writing beside one full disk |
| [full-disk](full-disk.md) | Let a full follower skip appends, and move its replicas away one at a time |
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
| [shard-loop](shard-loop.md) | Address attempts by number, prefetch their state, and keep records in slabs. **Partly replaced** by [event-loops](event-loops.md), which changes the heap limit |
| [saturated-node](saturated-node.md) | Pin the loops of a saturated node to different CPUs, and reuse write batches for checkpoints |
| [garbage-collector](garbage-collector.md) | Use ZGC with compact object headers. **Replaced** by [event-loops](event-loops.md), which chooses Shenandoah |
| [heap-size](heap-size.md) | Size the heap from the live data and the allocation rate. **Replaced** by [event-loops](event-loops.md), which uses a constant soft limit |
| [jit-warm-up](jit-warm-up.md) | Lower the inlining limits, which halves the compiler's work |
| [idle-cpu](idle-cpu.md) | Tick every 100 ms on an idle node |
| [half-load-faults](half-load-faults.md) | Keep two nodes per machine in the fault run at half load |
| [huge-pages](huge-pages.md) | Use small pages for the heap, because first touches of huge ones stall a node |
| [object-reuse](object-reuse.md) | Pool operations and event buffers, but nothing that crosses threads |
| [event-loops](event-loops.md) | Keep the I/O loop and its CPU affinity, derive the delays from one load meter, and use Shenandoah. **Partly replaced** by [huge-pages](huge-pages.md), which returns to small pages |

## Testing

| Entry | Decision |
| --- | --- |
| [history-checker](history-checker.md) | Use one simulated engine and one incremental checker, with records that verify themselves |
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
| [full-scale-runs](full-scale-runs.md) | Run the full load on separate machines, and probe only the replicas of shards with late work |
| [scale-out](scale-out.md) | Remove the costs that grew faster than the cluster, up to 1,000 machines |
| [unusual-loads](unusual-loads.md) | Skip the outcomes of parallel tasks, and let a reader's pages grow with its backlog |
| [soak](soak.md) | Measure memory growth by the live heap plus native memory |
| [cost-of-fixes](cost-of-fixes.md) | Keep the fixes of 0.3.0, although they raise latency |

## Bugs

Each entry gives the finder, the symptom, the cause, the fix or the reason for none, and the test.

| Entry | Bug |
| --- | --- |
| [abandoned-activities](abandoned-activities.md) | Writes after many abandoned activities |
| [abandoned-command-order](abandoned-command-order.md) | An abandoned command applied after its queued successors |
| [abandoned-header-growth](abandoned-header-growth.md) | Headers that fill the history |
| [abandoned-tails](abandoned-tails.md) | Tails that disconnected during an outage exhausted the heap |
| [abandoned-uploads](abandoned-uploads.md) | Uploads that timed out during an outage exhausted the heap |
| [abort-of-absent-attempt](abort-of-absent-attempt.md) | `attempt abort` reported success for the wrong attempt |
| [abort-within-skew-margin](abort-within-skew-margin.md) | An acknowledged abort just after a delete stored no fence |
| [aborts-time-out-batch](aborts-time-out-batch.md) | A batch with many aborts behind their commits times out |
| [accessor-options-are-dropped](accessor-options-are-dropped.md) | A TypeScript attempt ignores options that are class accessors |
| [ai6-tool-input](ai6-tool-input.md) | With `ai` 6, a Stop or a reload erased a tool's input |
| [altered-machine-name](altered-machine-name.md) | A new machine can be taken for one whose stored name has U+FFFD |
| [append-racing-open](append-racing-open.md) | An HTTP append that raced its open was stored as raw JSON |
| [apply-backpressure](apply-backpressure.md) | A replica applied entries faster than its store wrote them |
| [approval-after-stop](approval-after-stop.md) | An approval in a stopped answer was never sent |
| [approval-after-stop-and-reload](approval-after-stop-and-reload.md) | An approval after a Stop and a reload is discarded |
| [approval-before-stream-end-is-not-sent](approval-before-stream-end-is-not-sent.md) | An approval between a Stop and the stream's end is not sent |
| [argument-locale](argument-locale.md) | Non-ASCII arguments in the POSIX locale |
| [attempt-memory](attempt-memory.md) | Undecided attempts could exhaust every replica's heap |
| [await-interceptor](await-interceptor.md) | A workflow's write calls the interceptors of Workflow.await |
| [awaited-stream-first-records](awaited-stream-first-records.md) | A waiting reader lost its first records to an immediate trim or delete |
| [awaited-stream-first-snapshot](awaited-stream-first-snapshot.md) | A waiting reader missed an incarnation before its first snapshot |
| [awaited-stream-pending-query](awaited-stream-pending-query.md) | A new reader of an absent stream lost its first records during a query |
| [awaited-stream-position](awaited-stream-position.md) | A reader that waited for its stream could skip records |
| [backdated-operations](backdated-operations.md) | Operations got a time before their arrival |
| [batch-refuses-committed-attempt](batch-refuses-committed-attempt.md) | A batch reported a committed attempt as refused |
| [batch-waits-for-silent-node](batch-waits-for-silent-node.md) | A batch waited 6 s for a silent node from its third copy on |
| [blocked-outcome-source](blocked-outcome-source.md) | A blocked `OutcomeSource` hung `prepare` |
| [cached-token-refusal](cached-token-refusal.md) | A second 401 was final even for a cached token |
| [canceled-activity-cannot-write](canceled-activity-cannot-write.md) | With Temporal's TypeScript SDK 1.29.0, a canceled activity could not write |
| [canceled-removal-waits-forever](canceled-removal-waits-forever.md) | A canceled drain or removal waited forever |
| [catch-up-margins](catch-up-margins.md) | A node near 64 MiB refused small backlogs |
| [catch-up-space](catch-up-space.md) | A catch-up used the last free byte |
| [changed-tests](changed-tests.md) | Audit of the tests that changed since 0.2.0 |
| [chat-events-proxy](chat-events-proxy.md) | A chat stalled behind a proxy that forwards only `/v1/events` |
| [chat-workflow-cancellation](chat-workflow-cancellation.md) | The manual's chat workflow did not complete after a cancellation |
| [child-fan-out-fails-activity](child-fan-out-fails-activity.md) | A healthy activity failed beside hundreds of prepared children |
| [child-of-reset-run](child-of-reset-run.md) | A reset run got a child's result without its records |
| [child-stamp-of-other-stream](child-stamp-of-other-stream.md) | A child's later write hid the deletion of its root's records |
| [child-stream-lookup](child-stream-lookup.md) | A child cannot write if the token or streamNamer rejects its workflow id |
| [child-stream-name](child-stream-name.md) | A reader of a child's id changed the child's stream name |
| [child-write-in-temporal-outage](child-write-in-temporal-outage.md) | An outage of Temporal failed a child's write |
| [cli-resend-refusal](cli-resend-refusal.md) | The CLI reported a resend's refusal as definite |
| [client-call-results](client-call-results.md) | Five calls with wrong results |
| [close-and-reset](close-and-reset.md) | A close that races with a reset |
| [close-drops-legacy-outcomes](close-drops-legacy-outcomes.md) | A close dropped another producer's outcomes from before the upgrade |
| [closed-stream-outcomes](closed-stream-outcomes.md) | A close forgot recent outcomes |
| [cluster-change-during-election](cluster-change-during-election.md) | `cluster remove` failed during the controller's election |
| [collected-header-loses-local-records](collected-header-loses-local-records.md) | A deferred local activity loses its records after a garbage collection |
| [compaction-heap](compaction-heap.md) | Compaction of compressible records exhausted the heap |
| [compaction-space](compaction-space.md) | Compaction used the last free byte |
| [completion-by-id](completion-by-id.md) | A completion by id from a TypeScript activity |
| [conformance-under-load](conformance-under-load.md) | The conformance suite failed beside the other tests |
| [connection-limit-metric](connection-limit-metric.md) | No metric counted the refusals at `--max-connections` |
| [connection-memory](connection-memory.md) | What a connection retained was outside every budget |
| [content-kind-cache-size](content-kind-cache-size.md) | A gateway's cache of content types ignored its names' length |
| [continuation-between-attempts](continuation-between-attempts.md) | An attempt could follow an incomplete character with any continuation bytes |
| [continued-child-lookup](continued-child-lookup.md) | A child that continued as new got its ended root's stream |
| [continued-child-records](continued-child-records.md) | A closed run of a continued child got a stream without its records |
| [controller-loss-metric](controller-loss-metric.md) | The loss of the controller hid unavailable shards |
| [copied-child-stamp](copied-child-stamp.md) | A child's reset run followed a copied stamp |
| [copy-during-rebuild](copy-during-rebuild.md) | A backup from during a rebuild reported recovered groups as erased |
| [copy-with-reused-inode](copy-with-reused-inode.md) | A restore with `cp -a` counted as original |
| [custom-failure-converter](custom-failure-converter.md) | A custom failure converter committed a failed local activity |
| [damage-in-different-shards](damage-in-different-shards.md) | One damaged record on each of two nodes stops other shards |
| [dbos-callback-step](dbos-callback-step.md) | A DBOS step outside the workflow's async context ignored a lost commit |
| [dbos-deleted-workflow](dbos-deleted-workflow.md) | A deleted DBOS workflow got no end marker |
| [dbos-late-nested-commit](dbos-late-nested-commit.md) | A late nested DBOS commit failed the next step |
| [dbos-long-step](dbos-long-step.md) | A DBOS step could not run for over an hour |
| [dbos-nested-step](dbos-nested-step.md) | A nested DBOS step duplicated its records and fenced the recovery |
| [dbos-recovery-limit](dbos-recovery-limit.md) | A DBOS workflow past its recovery limit got no end marker |
| [dbos-step-in-plain-step](dbos-step-in-plain-step.md) | Steps inside a plain DBOS step failed, lost records or blocked the stream |
| [dbos-unawaited-nested-step](dbos-unawaited-nested-step.md) | A nested DBOS step that outlives its caller fails |
| [dbos-unserializable-result](dbos-unserializable-result.md) | An unserializable DBOS result blocked the next step |
| [dbos-unwritten-stream](dbos-unwritten-stream.md) | A DBOS workflow that never wrote got no end marker |
| [dbos-zombie-step](dbos-zombie-step.md) | A DBOS zombie's next step fenced its successor |
| [dead-non-voters](dead-non-voters.md) | A cold start waited for dead non-voters |
| [decorated-interceptor-commits-failed-activity](decorated-interceptor-commits-failed-activity.md) | A failed local activity commits if a plugin decorates the interceptors |
| [delayed-proxy-requests](delayed-proxy-requests.md) | A request that a proxy delays changes the next stream |
| [delete-before-end-and-reset](delete-before-end-and-reset.md) | A run whose stream was deleted while it ran got a later reset's records |
| [deleted-child-stream](deleted-child-stream.md) | An ended child whose stream was deleted got its root's stream |
| [deposed-leader-write](deposed-leader-write.md) | A deposed leader logs a superseded write |
| [descendant-stamp-after-end](descendant-stamp-after-end.md) | A descendant's write after a reset changed the stream of an ended child |
| [describes-after-root-reset](describes-after-root-reset.md) | After a reset, each write of a child described many runs of its root |
| [dev-damaged-map](dev-damaged-map.md) | `dev` did not restart with a damaged map on its first node |
| [discarded-workflow-task](discarded-workflow-task.md) | Output of a discarded workflow task |
| [diverged-histories](diverged-histories.md) | Nodes could not tell to which history a peer belongs |
| [dot-segment-names](dot-segment-names.md) | The names `.` and `..` gave unrelated errors in TypeScript |
| [downgrade-refusal](downgrade-refusal.md) | Release 0.2.0 took a newer directory for damaged |
| [drain-without-target](drain-without-target.md) | A drain was accepted although only dead machines could take its replicas |
| [early-continuation](early-continuation.md) | Valid text was refused before its preceding attempt opened |
| [early-refusal-reset](early-refusal-reset.md) | An early refusal reached the client as a connection reset |
| [early-result-fences-running-activity](early-result-fences-running-activity.md) | A running activity is fenced if an interceptor returns an early result |
| [election-burst-raises-no-alert](election-burst-raises-no-alert.md) | A burst of elections raised no alert |
| [emptied-node-blocks-history-selection](emptied-node-blocks-history-selection.md) | An emptied node blocked the selection of the stopped history |
| [empty-json-page-enters-text](empty-json-page-enters-text.md) | A Durable Streams reader got `[]` in a text stream |
| [empty-text-records](empty-text-records.md) | A text tail started slowly after many empty records |
| [end-between-two-resets](end-between-two-resets.md) | An inherited child missed an end between two resets of one run |
| [ends-between-resets](ends-between-resets.md) | An end between two resets |
| [escaped-record-heap](escaped-record-heap.md) | A record of control characters exhausted a small heap |
| [expanded-responses](expanded-responses.md) | Small records became large responses outside the output limit |
| [expiry-after-unreachable-reader](expiry-after-unreachable-reader.md) | An unreachable Java reader postpones an expiry by up to 5 s |
| [extended-activity-timeout](extended-activity-timeout.md) | An extended activity timeout did not apply to a running attempt |
| [fast-clock-beside-unknown-voter](fast-clock-beside-unknown-voter.md) | One fast clock beside a dead voter set the shard's wall clock |
| [fast-clock-fences-new-names](fast-clock-fences-new-names.md) | A fast clock beside an unknown voter fenced names that never existed |
| [finished-handles](finished-handles.md) | Handles of finished attempts stayed in a connection's memory |
| [first-append-uploaded-twice](first-append-uploaded-twice.md) | A Java client's first plain append to a stream was uploaded twice |
| [first-log-sector](first-log-sector.md) | One bad sector made a salvage discard a log segment |
| [fixture-create-resend](fixture-create-resend.md) | A test fixture failed on a documented 503 |
| [follower-switch-deadline](follower-switch-deadline.md) | A switch to a follower failed plain appends |
| [forced-children](forced-children.md) | Streams timed out after `cluster recover` beside a dead voter |
| [forced-without-source](forced-without-source.md) | A forced recovery without any state hid its replicas |
| [foreign-seed-rejection](foreign-seed-rejection.md) | One node's rejection failed all of a client's work |
| [foreign-segment-before-upgrade](foreign-segment-before-upgrade.md) | A salvage of a store of 0.2.0 accepted another cluster's segment |
| [foreign-segment-salvage](foreign-segment-salvage.md) | A salvage adopted a foreign record file |
| [free-space-measure](free-space-measure.md) | Free space ignored the store's volume and large batches |
| [fsync-gaps](fsync-gaps.md) | Two gaps in durability |
| [future-start-after-delete](future-start-after-delete.md) | A zombie with a wrong clock entered a deleted name |
| [growth-in-one-zone](growth-in-one-zone.md) | A cluster never became `settled` after growth in one zone |
| [handshake-bursts](handshake-bursts.md) | A burst of new connections evicted its own handshakes |
| [hidden-prepared-records](hidden-prepared-records.md) | The operator could not see a superseded prepared attempt |
| [host-with-underscore](host-with-underscore.md) | The CLI could not address a host name with an underscore |
| [in-memory-test-server](in-memory-test-server.md) | A workflow cannot write on Temporal's in-memory test server |
| [index-compaction-space](index-compaction-space.md) | A compaction of the index can stop an almost full node |
| [inherited-child-copied-stamp](inherited-child-copied-stamp.md) | An inherited child's reset run followed a copied stamp |
| [inherited-child-without-stamp](inherited-child-without-stamp.md) | An ended, inherited child without a stamp got its original root's stream |
| [inner-workflow-interceptor](inner-workflow-interceptor.md) | A later plugin's workflow interceptor hid the outcomes of activities |
| [interrupted-history-read](interrupted-history-read.md) | The read of one long history restarted after each timeout |
| [invalid-key-file](invalid-key-file.md) | One invalid key file kept a removed key valid |
| [invalid-names](invalid-names.md) | Different invalid names became one name |
| [json-key-table](json-key-table.md) | The keys of JSON records accumulated in the heap |
| [large-option-values](large-option-values.md) | Large option values overflowed |
| [large-tests](large-tests.md) | The large tests in CI |
| [last-copy](last-copy.md) | A returning replica could discard the last copy |
| [late-activity-timeout](late-activity-timeout.md) | An unreachable Temporal server delayed an activity's timeout |
| [late-node-copies-lost-history](late-node-copies-lost-history.md) | A restored node that starts late copied a lost history into the forced one |
| [late-stop](late-stop.md) | A Stop just before an activity's end was lost |
| [late-write-rejection](late-write-rejection.md) | A late `write` ended the TypeScript worker's process |
| [later-data-lacks-child](later-data-lacks-child.md) | Keeping the later data leaves a split's child without a copy |
| [lingering-close-stopped-reading](lingering-close-stopped-reading.md) | A lingering close stopped reading |
| [log-end](log-end.md) | Damage to the last log blocks looked like a torn tail |
| [long-history-outcome-timeout](long-history-outcome-timeout.md) | A long history kept an attempt undecided, and starved the resolver |
| [long-run-chains](long-run-chains.md) | A write read every run since the previous write |
| [lost-child-acknowledges-writes](lost-child-acknowledges-writes.md) | A returning child of a lost split serves requests before it is replaced |
| [lost-failure-abort](lost-failure-abort.md) | An attempt that failed during an outage stayed provisional |
| [lost-join](lost-join.md) | Two nodes shared an id after a forced recovery |
| [lost-move](lost-move.md) | The voters of a lost move replaced the forced history |
| [lost-plans](lost-plans.md) | The controller gave the id of a running shard to another range |
| [lost-record-rows](lost-record-rows.md) | A lost record stopped a salvaged node |
| [lost-removal](lost-removal.md) | A returning node removed the recovered nodes |
| [lost-split](lost-split.md) | A split that a forced recovery lost crashed every node |
| [lost-timeout-abort](lost-timeout-abort.md) | A lost abort disabled an activity's timeout |
| [lowered-name-limit](lowered-name-limit.md) | A lowered name limit makes streams with longer names inaccessible |
| [manifest-end-checksum](manifest-end-checksum.md) | A flipped bit in `manifest.end` rejected an intact store |
| [mass-delete-space](mass-delete-space.md) | Mass deletes can stop an almost full node |
| [memory-images](memory-images.md) | A node that resumed from a memory image voted without recovering |
| [merged-append-limit](merged-append-limit.md) | Merged appends exceeded the request limit |
| [mismatched-tls-key](mismatched-tls-key.md) | A node started with a `--tls-key` of another certificate |
| [netty-version](netty-version.md) | The Java client does not start with Netty 4.1 |
| [new-message-restores-stopped-approval](new-message-restores-stopped-approval.md) | A new message restored an approval from before a Stop |
| [new-segment-stall](new-segment-stall.md) | A new log segment counted as a disk stall |
| [nginx-dot-segments](nginx-dot-segments.md) | nginx refuses a path whose stream name has too many `..` segments |
| [nginx-long-urls](nginx-long-urls.md) | nginx refused a tail of 100 streams |
| [nginx-long-waits](nginx-long-waits.md) | Idle long polls made nginx answer 502 |
| [null-local-header](null-local-header.md) | A local activity with a null header blocked its workflow |
| [null-request-fields](null-request-fields.md) | A null field blocked a connection |
| [old-quarantine-blocks-salvage](old-quarantine-blocks-salvage.md) | An interrupted salvage blocked every salvage after a relocation |
| [old-worker-inherited-child](old-worker-inherited-child.md) | A worker of 0.2.0 does not write to an inherited child's stream |
| [older-sdk-local-activity](older-sdk-local-activity.md) | A local activity failed with Temporal's Java SDK 1.38.0 |
| [open-pacing](open-pacing.md) | Refused opens that kept a client from catching up |
| [open-within-skew-margin](open-within-skew-margin.md) | A zombie entered a name just after its delete |
| [outage-activity-attempts](outage-activity-attempts.md) | A short outage used up the attempts of activities |
| [outage-fails-child-of-continued-root](outage-fails-child-of-continued-root.md) | An outage of Temporal failed the write of a continued root's child |
| [outage-task-slots](outage-task-slots.md) | A cluster outage stopped workflows that write nothing |
| [outbound-partition](outbound-partition.md) | Readers of a node that cannot send |
| [outcome-list-memory](outcome-list-memory.md) | Long producer names in recent outcomes exhausted the heap |
| [output-in-other-histories](output-in-other-histories.md) | Output in the histories of children and reset runs |
| [oversized-snapshot](oversized-snapshot.md) | A subscription snapshot above the frame limit |
| [overtaken-open](overtaken-open.md) | A pipelined open overtakes a refused one |
| [page-read-waits-past-ttl](page-read-waits-past-ttl.md) | A short TTL passed while a page read waited in an overloaded node |
| [parallel-opens-resend-records](parallel-opens-resend-records.md) | Parallel attempts on an overloaded stream resent their records |
| [parse-failure-skips-event](parse-failure-skips-event.md) | A failure of `parseNumber` skipped records |
| [partial-removal](partial-removal.md) | A refused removal removed its first node |
| [partial-resend-text](partial-resend-text.md) | A partial resend stored invalid UTF-8 |
| [pause-without-session-loses-read](pause-without-session-loses-read.md) | A page read loses its stream during the pause of a node without a peer session |
| [paused-catch-up](paused-catch-up.md) | One shard's catch-up blocked every shard |
| [paused-run-counted-as-closed](paused-run-counted-as-closed.md) | A paused run counted as closed |
| [pending-header-growth](pending-header-growth.md) | Headers beside many pending activities |
| [pinned-log-space](pinned-log-space.md) | One full disk made the leaders fill theirs |
| [plugin-connection-retry](plugin-connection-retry.md) | The Java plugin cannot be reused after a failed connection to Temporal |
| [pre-upgrade-backup](pre-upgrade-backup.md) | A backup of an earlier release counted as original |
| [preallocation-on-a-full-disk](preallocation-on-a-full-disk.md) | A small catch-up used the last free byte |
| [premature-removal](premature-removal.md) | `cluster remove` printed "Complete" too early |
| [premature-status](premature-status.md) | The status said safe before it was |
| [prepare-request-timeout](prepare-request-timeout.md) | A prepare ignored a longer request timeout |
| [prepare-total-timeout](prepare-total-timeout.md) | Slow queries for predecessors held a prepare for minutes |
| [producer-row-size](producer-row-size.md) | One producer's row could exceed a snapshot's frame |
| [provisional-incomplete-character](provisional-incomplete-character.md) | The provisional view omitted an incomplete character |
| [provisional-split-character](provisional-split-character.md) | The provisional view altered a character that two attempts split |
| [queued-split-after-discard](queued-split-after-discard.md) | A queued split crashed a node that had discarded the log |
| [read-delays-follower-switch](read-delays-follower-switch.md) | A pending read delayed the switch to a follower |
| [recover-ineffective-after-restore](recover-ineffective-after-restore.md) | `cluster recover` needed two runs after a restore across a forced recovery |
| [recover-misses-child-shard](recover-misses-child-shard.md) | The child of a missed split needed a second `cluster recover` |
| [relay-root-hides-other-history](relay-root-hides-other-history.md) | Two histories accepted writes while one relay root could not reach the other history |
| [relay-timeout](relay-timeout.md) | A relay gave up on a working leader |
| [reload-ends-completed-call](reload-ends-completed-call.md) | A reload reports a call that the page completed as stopped |
| [reload-restores-stopped-approval](reload-restores-stopped-approval.md) | A new message and a reload restored an approval from before a Stop |
| [reload-runs-stopped-call](reload-runs-stopped-call.md) | A reload ran a stopped call |
| [reload-runs-stopped-page-tool](reload-runs-stopped-page-tool.md) | A reload ran a page's tool that a Stop had ended, despite `isStopped` |
| [relocated-segment-salvage](relocated-segment-salvage.md) | A salvage erased an intact segment after a relocation |
| [relocation-after-failed-start](relocation-after-failed-start.md) | A relocation after a failed first start makes the directory unusable |
| [relocation-lists](relocation-lists.md) | A relocation refused a lagging node, and was not repeatable |
| [remaining-waits](remaining-waits.md) | Waits that a second review left in place |
| [removed-keys](removed-keys.md) | A removed key kept its connections |
| [removed-node-stops-repaired-cluster](removed-node-stops-repaired-cluster.md) | One removed node stopped all shards of a repaired cluster |
| [removed-voter-misses-loss](removed-voter-misses-loss.md) | A removed voter does not report that its restored shard has stopped |
| [replaced-grpc-interceptor](replaced-grpc-interceptor.md) | A plugin that replaced the gRPC interceptors lost all records |
| [replacement-node-bypasses-refusal](replacement-node-bypasses-refusal.md) | A forced cluster with a new node takes over later nodes |
| [replay-connection-limit](replay-connection-limit.md) | A replay showed nothing without a free connection |
| [replay-restores-stopped-approval](replay-restores-stopped-approval.md) | A replay of a failed answer restores an approval from before a Stop |
| [replayed-empty-text](replayed-empty-text.md) | Replicas differed on a replayed text stream of empty records |
| [replayed-latin-1-text](replayed-latin-1-text.md) | A replayed ISO-8859-1 stream refused every append |
| [replayed-outcomes](replayed-outcomes.md) | After an upgrade, a repeated commit depended on the leader |
| [replayed-predecessor](replayed-predecessor.md) | Replicas disagreed about a name's deleted stream after an upgrade |
| [resend-reorders-outcomes](resend-reorders-outcomes.md) | Under overload, an open or an abort overtook a commit |
| [resent-commands](resent-commands.md) | A resend reordered plain appends, or hid their effect |
| [resent-start-runs-stopped-calls](resent-start-runs-stopped-calls.md) | A request that is resent after a Stop runs its approved tools |
| [reset-and-delete-lookups](reset-and-delete-lookups.md) | Lookups after resets and deletes |
| [reset-before-close-child](reset-before-close-child.md) | An inherited child wrote to its ended root's stream |
| [reset-child-lookup](reset-child-lookup.md) | An ended child with records got the stream of its later reset |
| [resident-limit-restart](resident-limit-restart.md) | A restart reset the limit on undecided attempts |
| [resolver-child-attempts](resolver-child-attempts.md) | A resolver ignored a child's attempts under a namer with two prefixes |
| [resolver-stale-membership](resolver-stale-membership.md) | Resolvers kept leases for ranges that they could not serve |
| [resolver-unavailable-shard](resolver-unavailable-shard.md) | One unavailable shard stopped the TypeScript resolver |
| [restart-during-founding](restart-during-founding.md) | A shard never started if all its nodes were down at the founding |
| [restore-across-forced-recovery](restore-across-forced-recovery.md) | A restore from before a forced recovery replaced moved shards and stopped the others |
| [restore-across-forced-recovery-deletes-replicas](restore-across-forced-recovery-deletes-replicas.md) | Later nodes replace a restore from before a forced recovery |
| [restore-merges-two-logs](restore-merges-two-logs.md) | A restored replica appended a later log to its own |
| [restored-files](restored-files.md) | One empty and one restored disk lost writes silently |
| [restored-node-awaits-removed-voters](restored-node-awaits-removed-voters.md) | A restored node waited for removed voters |
| [restored-voters](restored-voters.md) | A backup on removed nodes took over from the current nodes |
| [reused-forced-term](reused-forced-term.md) | A second forced recovery from one backup reuses the terms of the first |
| [reused-id-invalid-part](reused-id-invalid-part.md) | A stopped answer that reused a call id replayed as an invalid message |
| [reused-tool-call-id](reused-tool-call-id.md) | A stop suppressed `onToolCall` for an earlier call with the same id |
| [rewrite-space](rewrite-space.md) | The rewrite of a stalled shard stopped an almost full node |
| [routes-after-restore](routes-after-restore.md) | A Java client that outlived a restore lost half of the streams |
| [salvage-abandoned-history](salvage-abandoned-history.md) | A salvage preferred a history that the node had abandoned |
| [salvage-between-relocations](salvage-between-relocations.md) | A relocation directly after a salvage blocked the start |
| [salvage-damaged-header](salvage-damaged-header.md) | A damaged header made a second salvage omit a replaced log |
| [salvage-discarded-state](salvage-discarded-state.md) | A second salvage replaced new writes with a discarded stored state |
| [salvage-discarded-state-after-gap](salvage-discarded-state-after-gap.md) | A second salvage selected a discarded stored state |
| [salvage-gap-before-later-term](salvage-gap-before-later-term.md) | A second salvage restored entries that the first discarded |
| [salvage-log-precedence](salvage-log-precedence.md) | A second salvage preferred a discarded history to a peer's log |
| [salvage-moved-shard](salvage-moved-shard.md) | A salvage revived a shard that had moved away |
| [salvage-output-copy](salvage-output-copy.md) | A repeated salvage omitted entries that the first retained |
| [salvage-padding-stamp](salvage-padding-stamp.md) | A salvage's padding hid a former stamp |
| [salvage-repaired-segment](salvage-repaired-segment.md) | A salvage dropped a segment that 0.2.0 had repaired |
| [salvage-report-charset](salvage-report-charset.md) | The salvage report lost the names of streams |
| [salvage-report-older-source](salvage-report-older-source.md) | A salvage reported no loss when it selected an older state |
| [salvage-reports-moved-shard](salvage-reports-moved-shard.md) | A salvage reported a moved shard like a lost one |
| [salvage-sources](salvage-sources.md) | A salvage rolled a node back to an old quarantine entry |
| [salvage-split-replay](salvage-split-replay.md) | A salvage could not replay a shard that had split |
| [salvage-term-change](salvage-term-change.md) | A salvage dropped intact entries after a leader change |
| [salvage-term-reuse](salvage-term-reuse.md) | A second salvage appended a discarded history |
| [salvage-twice-replaced-log](salvage-twice-replaced-log.md) | A replaced log overrode a peer's log after two salvages by 0.2.0 |
| [salvage-waiting-shard](salvage-waiting-shard.md) | A repeated salvage ignored the damaged state of a shard that never ran |
| [salvaged-log-end](salvaged-log-end.md) | Damage to a salvaged log's last block looked like a torn tail |
| [salvaged-term](salvaged-term.md) | A salvaged store lost to a lagging replica |
| [second-410-inside-character](second-410-inside-character.md) | A trim inside a UTF-8 character can cause a second 410 |
| [secret-bom-breaks-rotation](secret-bom-breaks-rotation.md) | A byte order mark broke the rotation of a secret |
| [segment-padding](segment-padding.md) | Compaction ignored padding |
| [shard-outage-disables-nginx-upstreams](shard-outage-disables-nginx-upstreams.md) | Batches for an unavailable shard made nginx refuse other requests |
| [shard-outage-fails-other-appends](shard-outage-fails-other-appends.md) | One unavailable shard delays a TypeScript client's appends to other shards |
| [shared-catch-up-quota](shared-catch-up-quota.md) | Shards shared the catch-up quota, and none finished |
| [shared-feed-charges](shared-feed-charges.md) | Readers of the same streams were each charged for the shared feeds |
| [shared-local-activity-header](shared-local-activity-header.md) | A shared header lost a local activity's records |
| [shared-stream-across-upgrade](shared-stream-across-upgrade.md) | A stream that two executions shared under 0.1.0 is attributed to one of them |
| [short-padding-upgrade](short-padding-upgrade.md) | The upgrade from 0.1.0 took intact segments for foreign ones |
| [short-timeout-after-restore](short-timeout-after-restore.md) | Short timeouts kept the routes from before a restore |
| [short-ttl-after-subscription-end](short-ttl-after-subscription-end.md) | A TTL below 1 s could pass while a subscription's end was in transit |
| [silent-connections](silent-connections.md) | Callers without a token could occupy all sockets |
| [silent-controller-voters](silent-controller-voters.md) | `cluster status` timed out if three of the controller's voters were silent |
| [size-estimate-lock](size-estimate-lock.md) | A size estimate waited for a store write |
| [slow-batch-becomes-many-requests](slow-batch-becomes-many-requests.md) | The appends of a slow batch timed out as separate requests |
| [slow-clock-after-majority-error](slow-clock-after-majority-error.md) | A slow clock beside an unknown voter admitted zombies after a brief error of the majority |
| [slow-disk-drain-timeout](slow-disk-drain-timeout.md) | Simulated workflows miss their timeout with a slow disk and little memory |
| [slow-heartbeats-lose-read](slow-heartbeats-lose-read.md) | A page read near the end of a TTL loses its stream during a pause |
| [slow-link-reads](slow-link-reads.md) | A large record never arrived over a slow link |
| [slow-peer-frames](slow-peer-frames.md) | One large record caused repeated elections |
| [slow-snapshot-pages](slow-snapshot-pages.md) | A copy with slow pages restarted forever |
| [slow-temporal-misroutes-child-write](slow-temporal-misroutes-child-write.md) | An inherited child wrote to the old stream if Temporal was slow |
| [small-backlog-refusal](small-backlog-refusal.md) | An almost full node refused a small backlog that fit |
| [snapshot-size-estimate](snapshot-size-estimate.md) | Snapshots of incompressible shards reserved too little space |
| [split-batch-fails-on-slow-uplink](split-batch-fails-on-slow-uplink.md) | The appends of a resent batch timed out on a slow uplink |
| [split-child-loses-restored-writes](split-child-loses-restored-writes.md) | After a restore, a split's child took the later data |
| [split-reorders-batch](split-reorders-batch.md) | A split reordered the attempts of a batch |
| [sse-carriage-return](sse-carriage-return.md) | `live=sse` changes a carriage return |
| [stale-content-type](stale-content-type.md) | A live reader kept the placeholder content type |
| [stale-rejection](stale-rejection.md) | An old rejection counted towards a majority |
| [stalled-group-log](stalled-group-log.md) | A shard without a majority kept the node's whole log |
| [stamped-failure](stamped-failure.md) | An encoded failure kept a TypeScript attempt prepared |
| [standbys-displace-readers](standbys-displace-readers.md) | Standby subscriptions took the memory of readers and requests |
| [standbys-multiply-leader-traffic](standbys-multiply-leader-traffic.md) | After a restart, standby subscriptions received every record from the leader |
| [start-exit-code](start-exit-code.md) | A disk error at the start had the exit code of a wrong setting |
| [starting-child-at-reset-point](starting-child-at-reset-point.md) | A reset run lacked the records of a child that was starting at the reset point |
| [starting-node-error-code](starting-node-error-code.md) | A starting node's 503 had no `code` |
| [starved-open](starved-open.md) | Newer opens starved the oldest of a short queue |
| [stop-after-stream-end-keeps-approval](stop-after-stream-end-keeps-approval.md) | A Stop after the stream's end kept an earlier approval |
| [stop-before-approved-call](stop-before-approved-call.md) | A Stop before the activity's start left an approved call open |
| [stop-before-start-misses-workflow](stop-before-start-misses-workflow.md) | A Stop before the backend has stored the answer reaches only the page |
| [stop-denies-completed-call](stop-denies-completed-call.md) | A Stop denied a call that the page had run |
| [stop-during-find-answer-is-lost](stop-during-find-answer-is-lost.md) | A Stop while `findAnswer` was in flight was lost |
| [stop-during-page-tool](stop-during-page-tool.md) | The page ran further calls after a Stop |
| [stop-ends-approval-before-system-message](stop-ends-approval-before-system-message.md) | An early Stop of an answer to a system message ends an earlier approval |
| [stop-ends-earlier-approval](stop-ends-earlier-approval.md) | A Stop ended an approved call of an earlier answer |
| [stop-misses-answer-before-page-message](stop-misses-answer-before-page-message.md) | A Stop kept an approval if the page had added a message |
| [stop-misses-replaced-message](stop-misses-replaced-message.md) | A Stop keeps an approval if the page has replaced the answer's message |
| [stop-overwrites-continued-result](stop-overwrites-continued-result.md) | A Stop overwrites the page's result for a continued message's approved call |
| [stopped-answer-continues](stopped-answer-continues.md) | Stop started another answer |
| [stopped-node-isolates-restored-nodes](stopped-node-isolates-restored-nodes.md) | A stopped node made a restored cluster refuse peer sessions until a restart |
| [stopped-node-stops-restored-node](stopped-node-stops-restored-node.md) | A stopped node stopped a restored node that started late |
| [stopped-root-hides-resumed-history](stopped-root-hides-resumed-history.md) | Two histories accepted writes while the resumed one's relay root was stopped |
| [stopped-tool-stays-open](stopped-tool-stays-open.md) | Stop left an approved tool call without a result |
| [stored-text-resend](stored-text-resend.md) | A resend of stored text got 400 |
| [stream-ownership](stream-ownership.md) | Which execution owns a stream |
| [suspension-in-backup](suspension-in-backup.md) | Restored nodes did not wait for a voter that their backup had suspended |
| [sync-stall-timeout](sync-stall-timeout.md) | A sync above 500 ms counted as a stalled disk |
| [tail-drops-records-of-deleted-stream](tail-drops-records-of-deleted-stream.md) | `tail` dropped the received records of a deleted stream |
| [tail-json-loses-non-ascii](tail-json-loses-non-ascii.md) | `tail --json` lost non-ASCII text |
| [tail-state-memory](tail-state-memory.md) | Tails with parallel attempts or long references exhausted the heap |
| [temporal-open-cases](temporal-open-cases.md) | Temporal cases that stay as they are |
| [temporal-remaining-limits](temporal-remaining-limits.md) | Two limits of the Temporal plugins, and two unexplained events |
| [text-charset](text-charset.md) | Event streams altered text that was not UTF-8 |
| [text-resume-at-trim-point](text-resume-at-trim-point.md) | A false 410 at the trim point of a text stream |
| [text-split-characters](text-split-characters.md) | ISO-8859-1 text passed as a split UTF-8 character |
| [throwing-subscriber](throwing-subscriber.md) | A throwing subscriber stopped other readers |
| [tls-eviction](tls-eviction.md) | Evicted TLS connections kept their unsent output |
| [tls-upload-bursts](tls-upload-bursts.md) | With TLS, a burst of uploads was still reset |
| [token-expiry-overflow](token-expiry-overflow.md) | A token that expired long ago was accepted |
| [token-key-curves](token-key-curves.md) | A key on another curve invalidated a token without `kid` |
| [tombstone-owner](tombstone-owner.md) | A deleted stream without records: a failed attempt |
| [trim-inside-character](trim-inside-character.md) | A trim inside a split character corrupted a resume |
| [ttl-behind-small-appends](ttl-behind-small-appends.md) | A stream expired while its reader's client queued many small appends |
| [ttl-during-node-pause](ttl-during-node-pause.md) | A stream expired under a reader with a backlog while its node was paused |
| [ttl-during-upload](ttl-during-upload.md) | A stream expired while its reader's client uploaded a large record |
| [ttl-grace-period](ttl-grace-period.md) | Leaders postpone the end of a TTL while a node is behind |
| [ttl-grace-period-regressions](ttl-grace-period-regressions.md) | The TTL grace period began too late, and delayed too much |
| [ttl-held-pages](ttl-held-pages.md) | Pages that waited for a TTL renewal |
| [ttl-live-read](ttl-live-read.md) | A caught-up reader lost a large record to the next delete |
| [ttl-renewal-by-reads](ttl-renewal-by-reads.md) | Reads that did not restart a TTL |
| [ttl-renewal-timer](ttl-renewal-timer.md) | A stream expired under a reader on a slow link |
| [ttl-renewals-per-slow-frame](ttl-renewals-per-slow-frame.md) | Each slow upload renewed the TTL of every reader on its connection |
| [ttl-under-gateway-overload](ttl-under-gateway-overload.md) | Streams expired under the HTTP tails of an overloaded gateway |
| [two-writable-histories](two-writable-histories.md) | Two halves of a cluster accepted writes after a lost removal |
| [typescript-merged-appends](typescript-merged-appends.md) | The TypeScript writer merged appends past the request limit |
| [typescript-slow-transfers](typescript-slow-transfers.md) | Large requests and pages failed on slow links |
| [typescript-surrogate-names](typescript-surrogate-names.md) | A TypeScript reader could read another stream |
| [unanswered-approval-request](unanswered-approval-request.md) | With `ai` 6, an unanswered approval request failed the next question |
| [unanswered-outcome-query](unanswered-outcome-query.md) | One unanswered query stopped the TypeScript resolver |
| [undetected-resumption](undetected-resumption.md) | Another SDK could drop records after a child's cancellation |
| [unequal-zones](unequal-zones.md) | Unequal zones put two replicas in one zone |
| [unknown-voter-clock](unknown-voter-clock.md) | One slow clock beside a dead voter set the shard's wall clock |
| [unreachable-leader](unreachable-leader.md) | A client that reached only followers was not served |
| [unreachable-node-takes-leadership](unreachable-node-takes-leadership.md) | A node that its peers cannot connect to takes leaderships |
| [unread-small-responses](unread-small-responses.md) | Unread small responses |
| [unreadable-inode-file](unreadable-inode-file.md) | An unreadable `inode` file failed every start |
| [unreadable-sector](unreadable-sector.md) | One unreadable sector stopped a node after every start |
| [unsafe-integers](unsafe-integers.md) | A 64-bit integer was read as another number |
| [unstamped-foreign-segment](unstamped-foreign-segment.md) | A salvage can accept a foreign segment that 0.1.0 wrote |
| [unused-name-outage](unused-name-outage.md) | An unused name on an unavailable shard |
| [upgrade-closing-outcomes](upgrade-closing-outcomes.md) | A closing commit forgot its producer's outcomes after an upgrade |
| [upgrade-ends-shared-reset-stream](upgrade-ends-shared-reset-stream.md) | An upgrade ends the stream that a reset run shared under release 0.2.0 |
| [upgrade-outcome-order](upgrade-outcome-order.md) | A producer's old outcomes displaced a newer commit after an upgrade |
| [upload-bursts](upload-bursts.md) | A burst of uploads on new connections was reset, or exhausted the heap |
| [waiting-snapshot-pin](waiting-snapshot-pin.md) | A snapshot that waited for space blocked its source's compaction |
| [withdrawal-order](withdrawal-order.md) | A retry's records before the withdrawal |
