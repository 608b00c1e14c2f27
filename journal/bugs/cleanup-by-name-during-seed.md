# A delete or trim by plain name during a seed missed the fork

An independent model-run test found it on real processes.

**Symptom.** The request was acknowledged, and the name then returned the removed records from the fork.

**Cause.** The lookup of the incarnation waited for the seed, and then reported the source, although the alias had moved. The first fix for trims during a seed had widened this window.

**Fix.** After such a wait, `NameRouter` routes the request again if the alias has moved along the chain. A delete finally removes any successor that was created after its listing.

**Rejected.** Deleting the successors of any incarnation that a request names. A stale incarnation would then delete a running fork.

**Cost.** A trim with the source's incarnation that waits for the seed gets `STREAM_REPLACED`, although it has trimmed the source. If a whole seed runs between a client's lookup and its command, the command still changes only the source.

**Tests.** `GenerationTest.cleanupByPlainNameDuringASeedAlsoReachesTheFork`.
