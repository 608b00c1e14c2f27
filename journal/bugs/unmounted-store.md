# A node without its store's volume backed up to its own disk

An independent model-run test found it on real processes.

**Symptom.** A node restarted before the shared volume was mounted. No lag or warning showed it, and a restore lacked the commits of the shards that it led.

**Cause.** Only a running process knew that the directory had existed. A new one created and claimed it.

**Fix.** A node records the store that it has claimed in the file `object-store`. For that URL, an absent or empty directory is an outage, so the lag rises. **A node that has never seen the volume still cannot tell,** as a second test confirmed with a replaced disk. Letting only founding members create the directory would block a cluster whose founders have all been replaced; the claim belongs in the cluster map.

**Rejected.** The probes of tiering. They wait for every member, so one dead node, or a rollout of the option, would have shown as a lag.

**Tests.** `FileObjectStoreTest.restartedNodeWritesNoBackupInPlaceOfAnUnmountedVolume`.
