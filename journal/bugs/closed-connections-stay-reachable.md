# Unanswered requests retained closed connections

**Found by** an independent model-run test.

**Symptom.** With two of three nodes paused, WebSocket appends ended the third.

**Cause.** An eviction released the account, but pending queries kept the session reachable, and through it the held appends. Each client reconnected and resent them. HTTP handlers had the same flaw.

**Fix.** A closed session drops its output and its bindings, and a finished exchange drops its callbacks. So no handler has to clear its own state.

**Cost.** None measured.

**Tests.** `SocketCommandTest`, `RetainedHeapTest`.
