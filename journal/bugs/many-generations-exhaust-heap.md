# A name with 300,000 generations ended each leader of its shard

An independent model-run test found it on real processes.

**Symptom.** With any retention policy, leaders exited with `OutOfMemoryError`, also after restarts.

**Cause.** `NamePage` ended only at the next hash, and all generations of a name share one.

**Fix.** A page has at most 1,024 rows, and the policies' scan, the preview and the tiering sweep resume within a hash. The scan reads a successor on another page by its key. A name on several pages is not archived, as before.

**Tests.** `PolicyEnforcementTest.previewPagesThroughTheGenerationsOfOneName`.
