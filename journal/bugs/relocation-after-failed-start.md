# A relocation after a failed first start makes the directory unusable

**Found by** an independent model-run test of the operator's tools. Release 0.2.0 has the bug too.

**Symptom.** The first start after a relocation or an upgrade from 0.1.0 fails between opening the store and the log. After a further
`cluster relocate`, `server` and `cluster salvage` refuse `store/`.

**Cause.** A start restamps the store before the log. `findStoredStamp` reads only
the log, so a relocation drops the store's stamp.

**Fix.** `cluster restore`, which replaced the command, changes no stamp: a directory keeps the stamp of its first cluster. See [restore](../restore.md).

**Tests.** The two cases of `ClusterRestoreTest` with a failed start.
