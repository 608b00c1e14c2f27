# A Python process with an unfinished `SyncClient` read never exited

An independent model-run test found it on real processes.

**Symptom.** The process hung after its last statement.

**Cause.** The interpreter finalizes a generator after it has stopped daemon threads, and the generator's cleanup waited for the client's thread.

**Fix.** A call is refused once that thread cannot run.

**Tests.** `test_process_lifecycle.py`: `test_process_exits_with_unfinished_read`.
