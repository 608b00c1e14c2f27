# Java could not restore a checkpoint with a null progress

An independent model-run test found it by reading.

**Symptom.** After a TypeScript or Python attempt had saved such a checkpoint, every retry on a Java worker threw.

**Cause.** `restoreCheckpoint` returned `Optional.of(null)`.

**Fix.** It restores nothing, as the other plugins do.

**Test.** `InterruptedActivityTest.checkpointWithANullProgressRestoresNothing`.
