# A fork accepts a replay of a task whose commit it has copied

Open. An independent model-run test found it on real processes, with the HTTP API. It found no such replay from the Temporal plugins.

**Symptom.** The fork has two commits of one producer and epoch.

**Cause.** A seed copies no fences, and only an open that names a predecessor is checked against that stream's.

**Considered, and not built.** Finishing each copied task would also fence the lower tasks that were pending at the reset point, which run again under their numbers. The exact set of copied tasks has no bound. The stream's list of recent outcomes would cover only the last copies.

**Test.** `GenerationTest.forkRefusesAReplayOfACopiedTask` is an expected failure.
