# A close by plain name went to the name's first generation

An independent model-run test found it on real processes.

**Symptom.** After a `PUT` of the plain name and a fork, a close was acknowledged and the alias stayed open.

**Cause.** The client cached the `PUT`'s incarnation for plain appends. The first generation takes that incarnation, so the leader never reported it as replaced.

**Fix.** An append that closes looks up the incarnation, as a close does. Any other append to such a generation is refused, because attempts write it.

**Cost.** One more round trip for a closing append.

**Tests.** `GenerationEndpointTest.closeByPlainNameReachesAForkOfANameThatWasCreatedInAdvance`.
