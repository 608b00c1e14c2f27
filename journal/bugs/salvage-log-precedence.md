# A second salvage preferred a discarded history to a peer's log

An independent model-run test salvaged three nodes with 0.2.0, which reused a term, and damaged their logs again after the upgrade. A salvage
with `--peer-dir` filled one node's gap with discarded records, and the replicas diverged.

**Cause.** In a [conflict within one term](salvage-term-reuse.md), every local log won over a peer's, even one that a salvage had replaced.

**Fix.** The precedence is: the local logs since the last salvage; any log that contradicts an older one of its own node; the peers' logs
since their last salvage; all others. The second rank covers a peer that was salvaged first, and so has both histories in quarantine.

**Cost.** Each pair of one node's logs is compared twice. Not measured.

**Test.** `GroupSalvageTest`.
