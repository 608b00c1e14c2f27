# Scrolling back mixed two executions

**Found by** an independent model-run test.

**Symptom.** `prependHistory` put the next execution's records before those of the first.

**Cause.** A numeric `before` means the name's current generation, and the state did not know its own.

**Fix.** `StreamState` takes the incarnation from its first event or page, and refuses a page of another, in TypeScript and Python. A number cannot name the earlier generation.

**Cost.** None.

**Tests.** `history.test.js`, `test_reader.py`.
