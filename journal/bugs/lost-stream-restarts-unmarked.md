# A stream that a restore or a rebuild lost entirely restarted without a marker

An independent model-run test found it with the HTTP writer API, in 2 of 2 runs. It was not tried with the Temporal plugins.

**Trigger.** A shard is rebuilt empty, or its source predates the stream. The workflow then writes its next task and closes the stream.

**Effect.** A new reader gets only the later records, and the end reason `completed`. A reader with an old position is refused.
That refusal is 410 in plain reads and long polls, but 404 in `live=sse` and `/v1/events`, until the name is reused.

**Cause.** `ShardState.mayLackCommits` marks only the streams that the source has, and an open of an absent name creates a stream.
By the code, a tail starts with a description that carries no incarnation, so `isLostIncarnation` is not consulted.

**Fix.** An open states when its chain started, and [an older chain's stream](../restore.md) is created with the end reason `data-lost`.
A writer that omits `chainStartedAtMs` still restarts unmarked. The description of an absent stream now checks the reader's incarnation.

**Tests.** `GenerationLossTest` and `RestoreSimulationTest`.
