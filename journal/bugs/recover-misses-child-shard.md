# The child of a missed split needed a second `cluster recover`

Fixed. Found by an independent model-run test of the operator's tools. Release 0.2.0 has the bug too.

**Symptom.** A voter missed a split, the cluster stopped, and another voter never returned. After one `cluster recover --accept-data-loss`
on each survivor, the child stayed unavailable. A second round started it, and no data was lost.

**Cause.** The command forced only the replicas that existed then. The lagging survivor creates the child later, when its forced parent
applies the split, and the child's unforced recovery waited for the dead voter.

**Fix.** `ControlPlane.forceBlockedReplicas` also covers the children that the node's map assigns to it in a forced replica's range.
A child that the map lacks at the time of the command is not covered, so start all survivors first.

**Test.** `MissedSplitTest`, which fails if only the existing replicas are forced. Three runs on real processes, each with six missed splits,
were ready after one command per survivor.
