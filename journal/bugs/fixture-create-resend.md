# A test fixture failed on a documented 503

An independent model-run review ran `DirectoryFixtures.writeCluster` 30 times while it paused the JVM for 1.5 s after every 3 s.
Four runs failed with 503 instead of 201. None of 30 failed without pauses.

**Cause.** The fixture sent each `PUT` once. A node refuses writes for 1 s after a pause, and can do so during an election. Callers must resend.

**Fix.** `DirectoryFixtures.createStream` resends after 503. A first answer must still be 201. A resend may get 200, and the stream must
then have exactly the sent record. Seven other creates in that package use it too. Plain appends are not idempotent, and are still sent once.

**Test.** With the same pauses, 40 of 40 runs passed. CI does not pause its JVM.
