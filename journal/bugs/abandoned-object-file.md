# A crash left records in a directory store's temporary file

An independent model-run test found it on real processes.

**Symptom.** Deleted records stayed in `.tmp` without a limit.

**Cause.** Only a process's first write deleted such files, and spared those younger than an hour, which is what a restart finds.

**Fix.** Each pass of the collector deletes those older than a quarter of the erasure deadline. A write that takes longer fails, and is repeated.

**Tests.** `FileObjectStoreTest.runningClusterDeletesTheFileOfAnInterruptedWrite`.
