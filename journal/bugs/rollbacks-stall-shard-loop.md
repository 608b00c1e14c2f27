# Thousands of rollbacks in one attempt stalled the cluster

An independent model-run test found it on real processes.

**Symptom.** With 20,000 pipelined rollbacks, leaders changed dozens of times and other streams got 503.

**Cause.** Each rollback decoded and encoded all withdrawn ranges of its attempt, on the shard loop of every replica.

**Fix.** `WithdrawnSequences` keeps immutable blocks of about 128 ranges, and a rollback decodes only those that it changes. The stored form is built when a row or a read needs it.

**Rejected.** A mutable sorted map. It takes about 40 times the memory, and each speculative copy of the attempt would copy it.

**Tests.** `WithdrawnSequencesTest` checks the set. No test measures the time.
