# A closed run of a continued child got a stream without its records

An independent model-run test of the Temporal plugins found this in both. It was a regression from [continued-child-lookup](continued-child-lookup.md).

**Symptom.** A child wrote to its root's stream and continued as new, and the root ended. `getStreamName` of the closed run returned a new, empty
stream while the successor ran, and the root's afterwards.

**Cause.** The lookup inferred where a run had written from the current state of streams and runs. That state changes with each end, delete and reset.

**Fix.** A child's writer id ends with the owner of the stream that it opened, so Temporal stores that owner with the completion. The lookup of a closed run
[reads its last stamp](../../docs/temporal-formats.md#stream-and-reference). Earlier releases compare writer ids as opaque text, so they still decide these attempts.
A stamp of release 0.2.0 has no owner, but shows that the run wrote, so a running successor does not count for it.

**Cost.** A child's writer id has up to 80 bytes. The lookup of a child's closed run reads its history back to the last stamp. Without one, it reads up to 16 more
histories. A run that wrote only to its root's stream keeps that answer after its successor has claimed another, which release 0.2.0 returned.

**Tests.** `StreamOwnershipTest.continuedChildRunGetsTheRootStreamThatHasItsRecords`, and its equivalent in `temporal-ownership.test.js`.
