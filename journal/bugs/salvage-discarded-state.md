# A second salvage replaced new writes with a discarded stored state

An independent model-run test truncated three logs to before a restart, and damaged each store. It salvaged the nodes, wrote new streams, and
salvaged them with `--keep-damaged-shards`. The new streams were lost without a report.

**Cause.** Only the omitted store still had the term of the restart. The next leader reused that term, so the discarded state won by its higher index.

**Fix.** The salvaged hard state also covers the term in each local store's `AppliedHistory`. The cluster map's term is not used: it can come
from a forced recovery in which this replica had no part.

**Cost.** One row read per group and store.

**Test.** `SalvageHistoryTest.secondSalvageOmitsTheStoredStateThatTheFirstDiscarded`.
