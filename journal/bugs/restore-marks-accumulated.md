# A corrected or repeated `cluster restore` excluded intact nodes

An independent model-run test corrected a wrong `--lost-nodes`, and the cluster was founded without both nodes. In another, repeating the command made two of four nodes unable to join.

**Cause.** `RestoreFounder` kept unions of the lost and the enlisted nodes, and every node passed the first on. A repeated mark deleted the enlistment that the founder had counted.

**Fix.** Only each node's latest report counts, for 10 s. Only the founder passes on other nodes' declarations. A repeated mark with the same plan keeps the enlistment.
A node that another declares lost waits and says so, instead of exiting with the advice to empty its directory.

**Cost.** The founding waits for an enlisted node that has been down for over 10 s.

**Test.** `RestoreTest`: `onlyTheLastMarksDecideTheFounding` and `repeatedMarkKeepsANodeInTheRestore`.
