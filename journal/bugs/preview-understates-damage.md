# A preview reported at most 200 damaged streams of a running replica

An independent model-run test got a preview with 1,200 streams and no note. After the rebuild, 2,400 were unreadable.

**Cause.** `DamagePreview` truncated its list, and the survey had no count of the others. The selection of a source used that number too.

**Fix.** `NodeSurvey.Replica` has the count, and the report a note.

**Test.** `SalvageTest.previewCountsTheDamagedStreamsOfARunningReplica`.
