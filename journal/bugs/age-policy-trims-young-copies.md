# An age policy trimmed a fork's young records

An independent model-run test found it on real processes.

**Symptom.** A record was trimmed at a quarter of the age.

**Cause.** `TrimPoints.findByAge` is a binary search, but a fork's copies keep their times, which need not rise.

**Fix.** For a fork, it visits the commits in order, up to the first young one.

**Cost.** The trim of a fork reads each old commit's row, and fetches each old block.

**Tests.** `GenerationTest.agePolicyKeepsAYoungCopyBeforeOlderOnes`.
