# After a reset, each write of a child described many runs of its root

An independent model-run test of the Temporal plugins found this in both. It was a regression against release 0.2.0.

**Symptom.** A root continued as new 40 times, and was reset to its first run. Each attempt of its child then made 42 `describe` calls, and 83 once the reset run had written.

**Cause.** The search for the root's end describes up to 64 runs to find the base of a reset, and each attempt repeated it.

**Fix.** A process caches that a search across a reset found no end before a given run. That result is final, because a further reset links only to a later run.
The link itself is not cached: a second reset replaces it, and processes would then disagree.

**Cost.** Up to 20,000 cache entries. A process repeats the search for each new run of the root. One `describe` per attempt remains, which release 0.2.0 does not make.

**Test.** `temporal-ownership.test.js` counts the calls. Java was checked on real processes only.
