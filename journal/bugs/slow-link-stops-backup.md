# A slow link to the store stopped the backup after a burst

An independent model-run test shared 400 kB/s between two shards, on real processes.

**Symptom.** After a burst of 24 MiB, the link had carried 71 MiB and the store had none.

**Cause.** A backlog makes every object 8 MiB. Up to ten uploads share the link, each has 30 s, and a retry sent the same bytes.

**Fix.** `UploadWindow` bounds a node's bytes in flight, and an object has a sixteenth of them. A timeout cuts the window to a quarter, and a full object that takes under 10 s doubles it.

| Rejected | Reason |
| --- | --- |
| A timeout without progress | Socket buffers and proxies hide the progress of several MiB |
| Growth after any fast upload | The tiny objects of idle shards would restore the size that times out |
| A cut after a slow success | A store with a high latency needs large objects |

**Cost.** The first timeout still takes 90 s. One log entry must cross the link in 30 s, and record objects keep their size, so tiering needs 280 kB/s per upload.

**Test.** `ContinuousBackupTest.backupCatchesUpThroughASlowLink`.
