# The backup's lag started again at a change of leader

An independent model-run test listed it from the manual.

**Symptom.** During an outage of the store, an election or a restart set the lag to 0, which ended the alert.

**Cause.** Only the leader knew what was uploaded, and a new one could not ask the store.

**Fix.** A follower reads its shard's head every 32 s, unless nothing has committed, and keeps the time through which the backup is confirmed.
A node writes the earliest such time to `backup-time` every 30 s, and its replicas start from that.

**Rejected.** A log entry with the time needs a new format, and each would cause another upload. A message from the leader does not survive a restart of all nodes.

**Cost.** Two more reads per busy shard every 32 s. A new leader's lag is up to 80 s too high, and includes the node's downtime, until its first upload.

**Test.** `ContinuousBackupTest.lagContinuesThroughAChangeOfLeader`.
