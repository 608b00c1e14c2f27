# A replaced majority overwrote the head that should stop it

An independent model-run test found it.

**Symptom.** With store requests of 1.5 s, a replaced majority still acknowledged writes 70 s after the rebuild.

**Cause.** An upload reads the head, writes a log object, and writes the head. That erased the successors that were recorded in between, until the next pass 10 minutes later.

**Fix.** A pass that has written a head is repeated after 4 to 8 s, until one finds all successors in place.

**Rejected.** A separate key needs a new format and one more read per upload. `ObjectStore` has no conditional overwrite.

**Cost.** At least one more pass of the collector after each rebuild. Each repetition can lose the race again, and an overwrite that follows the repetition still waits for the regular pass.

**Test.** `ContinuousBackupTest.overwrittenSuccessorsAreRecordedAgainWithinSeconds`.
