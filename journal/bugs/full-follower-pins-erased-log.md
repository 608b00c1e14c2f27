# A follower with a full disk kept deleted records in its leader's log

An independent model-run test found it on real processes.

**Symptom.** The healthy nodes still had deleted records after the erasure deadline. With a dead follower they did not.

**Cause.** Every live follower's position overrode the erasure, up to a size but without a time limit.

**Fix.** A follower that reports a full disk keeps no expired entry, and copies its shards once it has space.

**Rejected.** A time limit on all pins. With a short deadline, the copy of a large shard would lose its log each time, and never finish.

**Tests.** `LogSpaceTest.fullFollowerKeepsNoExpiredEntryInItsLeadersLog`.
