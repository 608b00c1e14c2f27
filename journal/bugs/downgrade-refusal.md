# Release 0.2.0 took a newer directory for damaged

An independent model-run test rolled the binaries back without a restore. The nodes waited forever to join, and one replaced its
`cluster.map`.

**Cause.** The map's format version rose, which 0.2.0 reads as damage. The version of `node.json`, which it refuses, did not.

**Fix.** `node.json` has version 4. A start, a relocation and a salvage rewrite it before any other file in a newer format.

**Test.** `DirectoryVersionTest`.
