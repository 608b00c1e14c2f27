# A returning replica could discard the last copy

A model-run review of the [earlier rule](../lost-logs.md) listed this. After a loss on a majority, the voter that a lost move had added
returned with the only copy of acknowledged writes. It was deleted if the leader had released that part of the log, or if a crash had
left it a commit index from before those writes. A restart also forgot the verdict.

**Cause.** The check compared one position with the leader's retained log, and the commit index was stored only by checkpoints.

**Fix.** The leader also compares [generations](restored-voters.md), which outlive the log. A replica stores its commit index every
250 ms, and at once after a membership entry, and stores the verdict in its marker. A forced recovery discards it only if a peer
has a state that is not superseded.

**Cost.** Up to four small log records per second for each group that commits. The group that lost the move now stops until an
operator chooses a history; it used to keep serving without the writes.

**Test.** `LostLogTest`.
