# A trim during a seed left a gap in the fork

An independent model-run test found it on real processes.

**Symptom.** The fork had the first records of the source, and then those after the trim point, at consecutive offsets.

**Cause.** The copier skipped what the source no longer had.

**Fix.** A trim or delete takes effect before the whole seed or after it (`SeedSources`). One that finds a successor with a plan completes the copy first, and a plan whose source has changed is made again. If a source outside the chain still loses records, the fork ends with `data-lost`, from feature level 3.

**Rejected.** Blocking the source's requests until the copy ends. The copier's own reads would wait in that queue.

**Cost.** Such a trim or delete waits for the copy, and a policy retries in its next pass.

**Tests.** `RandomizedExecutionTest` and `GenerationTest.seedEndsWithDataLostIfASourceOutsideItsChainIsTrimmed`.
