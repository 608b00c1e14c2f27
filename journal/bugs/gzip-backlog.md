# Compression kept readers behind

**Found by** an independent model-run test.

**Symptom.** 3,000 gzip readers that started 10 s behind got new commits 26 to 31 s late.

**Cause.** Each reader's backlog was compressed on the I/O loop, more slowly than it grew.

**Fix.** `CompressionBudget` allows 20 MB/s per loop. Other output takes stored blocks.

**Cost.** A burst of catch-ups uses more bandwidth.

**Tests.** `CatchUpTest`.
