# A worker of 0.2.0 does not write to an inherited child's stream

An independent model-run test of the Temporal plugins found this in both. It was a regression from [child-of-reset-run](child-of-reset-run.md) during an upgrade.

**Symptom.** An upgraded process looks up a running child that a reset run inherited, and gets the reset run's stream. The child's worker has release 0.2.0,
and writes to the child's own. Lookups after that write return the child's stream.

**Cause.** Release 0.2.0 has no inheritance.

**Why it stays.** No fix was attempted. A lookup cannot know the release of the worker that will run a later task. The only answer that both releases follow is a
claim of the child's own stream, and with that, each lookup would take the child's records from the reset run again, also after the upgrade.
Upgrade workers before other processes that call `getStreamName`.

**Test.** `temporal-ownership.test.js` expects the failure. Its worker uses `separateChildStreams` to make the claim that release 0.2.0 makes.

**Fixed** by stream generations: a child's stream is decided at its start, and a lookup computes it from the same header. Workers of earlier releases
stop before the upgrade, so no two rules run together. `temporal-children.test.js` checks inherited children, and `temporal-upgrade.test.js` running workflows.

**Check.** An independent model-run review agrees that no lookup can serve both rules. Nothing remains to state as a limit, because the changelog's upgrade steps stop the old workers first.
