# An outage of Temporal failed a child's write

An independent model-run test of the Temporal plugins found this in both. It was a regression from [reset-before-close-child](reset-before-close-child.md).

**Symptom.** Temporal was down at the first write of a child's running activity. The write failed after 6 s in TypeScript and 64 s in Java, while a root's succeeded.

**Cause.** Each attempt described the root, to find an end that its open stream does not show.

**A failed fix.** A failure of that read, or no answer within 2 s, counted as no end. That [sent records to the wrong stream](slow-temporal-misroutes-child-write.md).

**Fix, cost and tests.** The write [waits through the outage](outage-fails-child-of-continued-root.md). The tests of the failed fix required a write without
an answer from Temporal, so they were replaced. Their successors require that the same attempt succeeds afterwards, in the right stream.

**After generations.** A write needs only the namespace's id, which a worker read at its first write. Porting the TypeScript test to a real worker behind a proxy
showed that this write still failed in an outage. The plugins now read the id beforehand. The test is in `temporal-outage.test.js`.
