# A blocked `OutcomeSource` hung `prepare`

**Found by** an independent model-run test of the Java client.

**Symptom.** While an adapter's query did not return, `prepare` neither returned nor threw. By the code, 12 such queries stopped a resolver,
and 16 all of a client's writers.

**Cause.** The writer checked its 30 s only between queries, and nothing bounded a query.

**Fix.** A writer's query and its wait for a task in doubt have timers on the event loop. `EpochStreamClient` runs every blocking call of a
source through `SourceCallLimiter`, which interrupts it after 30 s and frees the pool's thread and the resolver's slot. An interrupt alone
would not do, because a socket read ignores it. Callbacks on the event loop cannot have a deadline, and are documented not to block.

**Cost.** One more thread hand-off per call. A call that needs over 30 s no longer succeeds, so
[the Temporal adapter keeps its progress](long-history-outcome-timeout.md).

**Tests.** `ClientTimeoutTest`, `SourceCallLimiterTest`.
