# An execution whose first run had expired did not become the alias

The adapter suite found it, once its programs had runs without the plugin.

**Symptom.** A reused workflow id's plain name was absent, or meant the earlier execution, although the later one had written.

**Cause.** Its first run wrote nothing and was deleted. A successor without a header, or a cron run, continued that run's generation, which the resolver had seeded without a start time.

**Fix.** If the id's latest run belongs to that execution and has no generation, the seed uses that run's start time.

**Test.** `ForkTest.executionWhoseSilentFirstRunHasExpiredBecomesTheAlias`.
