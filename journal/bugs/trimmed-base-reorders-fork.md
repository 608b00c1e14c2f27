# A second reset put a child's trimmed records after its parent's later ones

An independent model-run test found it on real processes.

**Symptom.** After a trim of the base run's generation, the second fork had the trimmed records again, in the wrong order.

**Cause.** The resolver adds a surviving child's commits from later generations, unless the base lists them. It took the first fork's copy of a trimmed commit for a later one.

**Fix.** If the base is trimmed, the resolver asks the conversation which generation first committed each such candidate. Commit times were rejected, because a fully trimmed base has none to compare with.

**Cost.** Two requests per candidate. A commit whose conversation rows are trimmed too still counts as a later one.

**Test.** `ForkTest.secondResetOmitsTheCopiesOfAChildsTrimmedCommits`.
