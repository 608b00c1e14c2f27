# A recreated generation dropped plain appends as duplicates

An independent model-run test found it on real processes.

**Symptom.** A generation was deleted or expired while open, and created again. A plain producer that started at sequence 0 got 204, and nothing was stored.

**Cause.** The tombstone keeps the producers' rows for their fences, and those rows also have the plain positions.

**Fix.** From feature level 3, an incarnation that inherits producer rows stores its number with each position, and ignores all others. A flag in the stream's row says so.

**Rejected.** Storing the incarnation with every position. A position of an earlier release has none, and would be either lost in a running stream or trusted in a recreated one.

**Cost.** Until the finalization, the old rule applies. A generation that was recreated before it keeps the old positions.

**Tests.** `RandomizedExecutionTest`.
