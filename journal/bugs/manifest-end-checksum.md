# A flipped bit in `manifest.end` rejected an intact store

An independent model-run test of disk faults raised one digit of that file. The node and the salvage then took the manifest for truncated.

**Cause.** The file had no checksum. **Fix.** It has one, and is ignored on a mismatch. A file of an earlier release is still used until
the first flush replaces it.

**Test.** `KeyValueStoreTest.noFlippedBitInTheManifestEndFailsAnIntactStore`.
