# A resumed reader got a rolled-back record again

**Finder.** The simulation, seed 97000532.

**Symptom.** A provisional reader that had seen an attempt's rollback reconnected, and got the attempt's first records from before it.

**Cause.** A cursor that resumes on a shared feed distrusts that feed, and takes each attempt's first records from a new read, which it assumed to be current.
But a replica answered every read of staged records that it had applied without a read index or a confirmed leadership, because "records never change". A rollback
or a withdrawal does change them. So a lagging feed and a lagging replica agreed on the old rollback count. The same path could revive an aborted attempt, through a
deposed leader as well as a follower, from the cache as well as the store, and in the HTTP read of an attempt's records.

**Fix.** A read from sequence 0 is linearizable on all four paths. Any other read continues records that the reader holds, and its page states the rollback count, so it still
needs no confirmation. A new subscription for each resumed cursor was rejected: it would send a snapshot to every other reader of the stream.

**Test.** `ColdStagedReadTest`.
