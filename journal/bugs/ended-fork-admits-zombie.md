# After a reset of an ended execution, a child's zombie wrote to the fork

An independent model-run test found it on real processes.

**Symptom.** A fenced or committed epoch of a child was redirected to the fork, and committed there again.

**Cause.** A generation dropped its producers' rows at its end, because the closed flag replaced them. A later supersede redirects opens despite that flag.

**Fix.** From feature level 3, an ended generation keeps the rows of its other producers until it is deleted.

**Rejected.** Deriving fences from the copied commits, which would fence a lower task that is still running. Refusing all opens, which would drop the output of a child that survives the reset.

**Cost.** A name whose generation has had a producer besides the owner keeps its rows on the disks. Its records are still offloaded. A generation that ended before the finalization, or was deleted, has no such fences.

**Tests.** `GenerationTest.zombieOfAChildStaysFencedAfterAForkOfAnEndedGeneration`.
