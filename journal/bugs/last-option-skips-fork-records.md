# The TypeScript reader applied `last` to a successor

An independent model-run test found it on real processes.

**Symptom.** After a fork, `readEvents(name, { last: 2 })` yielded only the successor's last two records, without an error.

**Cause.** The request replaced only `offset` and `lastAttempts` for a successor.

**Fix.** A successor is always read from `-1`, as in the other readers.

**Tests.** `generations.test.js`.
