# A stream that a restore or a rebuild lost entirely restarts without a marker

Open. An independent model-run test found it with the HTTP writer API, in 2 of 2 runs. It was not tried with the Temporal plugins.

**Trigger.** A shard is rebuilt empty, or its source predates the stream. The workflow then writes its next task and closes the stream.

**Effect.** A new reader gets only the later records, and the end reason `completed`. A reader with an old position is refused.
That refusal is 410 in plain reads and long polls, but 404 in `live=sse` and `/v1/events`, until the name is reused.

**Cause.** `ShardState.mayLackCommits` marks only the streams that the source has, and an open of an absent name creates a stream.
By the code, a tail starts with a description that carries no incarnation, so `isLostIncarnation` is not consulted.

**Proposed fix.** An open states the incarnation of its workflow's earlier commits, and a tail that of its position.
