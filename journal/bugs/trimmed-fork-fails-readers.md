# A fork of a trimmed generation failed its waiting readers

An independent model-run test found it on real processes.

**Symptom.** A reader followed `superseded`, waited for the seed, and got `OFFSET_TRIMMED` for offset 0, which the successor never had.

**Cause.** A cursor that has waited requires offset 0, so that it cannot skip a trim. A seed keeps its source's trim point, and nothing recorded that the stream began there.

**Fix.** At feature level 3 a seed stores its initial offset. If a waiting cursor finds a generation with a positive first offset, it sends a live read of offset 0. The shard answers with an empty page if no trim has followed the seed, and the cursor starts there. That costs one round trip.

**Rejected.** Starting at the current first offset hides later trims. A new field or query needs a new protocol version, whereas a node of 0.4.0 answers this read with the same refusal as before.

**Tests.** `SuccessorReaderTest`, which also requires the failure after a later trim.
