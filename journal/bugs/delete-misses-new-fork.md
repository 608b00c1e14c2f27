# A delete missed a fork that began during it

An independent model-run test found it on real processes.

**Symptom.** A delete by plain name or of all generations got 204, and the name then returned the records from a new fork.

**Cause.** Both deleted only what one listing had shown.

**Fix.** `ExecutionDeleter` follows the tombstones of the alias after its delete. `GenerationDeleter` lists again until a pass finds no new name, at most 16 times.

**Cost.** One more listing. A delete of all generations may also remove what a running workflow writes meanwhile.

**Tests.** `GenerationTest.deleteByPlainNameReachesAForkThatBeginsDuringIt` and `GenerationEndpointTest.deleteOfAllGenerationsRemovesAForkThatBeginsAfterItsListing`.
