# A salvage rolled a node back to an old quarantine entry

An independent model-run test of the operator's tools salvaged two nodes that still had `damaged-0001` from an earlier incident.
Every stream lost its last commit.

**Cause.** The salvage read one source: the latest damaged entry, or else the current files. That was also wrong after a second damage,
an earlier salvage, or an interrupted one. A peer's discarded entries could fill a gap before its current ones.

**Fix.** It reads all sources, and each group takes the state from which the logs reach furthest. The most up-to-date log fills a gap
first. A rename commits the installation, and whoever opens the directory next completes it.

**Cost.** The salvage copies the store of every entry in `quarantine/`.

**Test.** `SalvageTest`, `GroupSalvageTest`.
