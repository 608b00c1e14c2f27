# A rebuild emptied a restored shard that had no base yet

An independent model-run test erased a disk just after a restored shard's first election, with one replica. The rebuild lost 36 of 120 streams that the old prefix had.

**Cause.** A restored shard's source counted only until its first leader, and the search reads only the cluster's own prefixes.

**Fix.** A range without any other source gets the one from which it was restored, if `RestoredBackupChecker` still finds its objects. Otherwise a note names that prefix.
It is a last resort, because another cluster's shard ids order no states.

**Test.** `ContinuousBackupTest.rebuildBeforeTheFirstBaseUsesTheRestoredBackupWhileItExists`.
