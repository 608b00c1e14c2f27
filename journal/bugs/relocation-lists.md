# A relocation refused a lagging node, and was not repeatable

An independent model-run test of the operator's tools relocated a cluster in which one node had missed a join. That node refused the
common list. Repeating a list that permutes addresses applied it twice.

**Cause.** The list was checked against a map that may be old, and nothing recorded a finished relocation.

**Fix.** An unknown address is accepted if the list names all known members, which rules out a typing error in theirs, or with
`--allow-unknown-addresses`. The file `relocation` identifies a repetition.

**Cost.** None.

**Test.** `ClusterRelocationTest`.
