# A delete or trim by plain name during a seed missed the fork

An independent model-run test found it on real processes.

**Symptom.** The request was acknowledged, and the name then returned the removed records from the fork.

**Cause.** The lookup of the incarnation waited for the seed, and then reported the source, although the alias had moved. The first fix for trims during a seed had widened this window.

**Fix.** After such a wait, `NameRouter` routes the lookup again if the alias has moved along the chain. A description of the plain name waits for a running seed too, so it names the fork. A trim of the source that has waited also trims the fork's leading copies. A delete finally removes any successor that was created after its listing.

**Rejected.** Deleting the successors of any incarnation that a request names. A stale incarnation would then delete a running fork.

**Cost.** If a whole seed runs between a client's lookup and its command, the command changes only the source. So does a delete of a generation that was described before the seed began. Removing its copies would lose the survivors whenever a cleanup deletes a superseded generation.

**Tests.** `GenerationTest.cleanupByPlainNameDuringASeedAlsoReachesTheFork`, `descriptionByPlainNameDuringASeedNamesTheFork` and `trimOfASourceDuringItsSeedAlsoTrimsTheCopies`.
