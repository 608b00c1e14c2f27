# Repairable damage ended the process

An independent model-run test flipped a bit in a record file whose compaction was due at the next start. The node exited with code 70, and then quarantined its whole store. Any damage that a read found in
the index or the log ended the process too.

**Cause.** The compaction started before the repair was enabled. The supervisor restarted the node only for a damaged record.

**Fix.** `Node` enables the repair before it starts a replica. The supervisor restarts the node within its process after all damage.

**Test.** `DamagedDirectoryTest.repairIsEnabledBeforeTheFirstBackgroundRead` and `NodeSupervisorTest.damagedIndexRestartsTheNodeWithinItsProcess`.
