# A `SyncClient` hung in a forked child

An independent model-run test found it on real processes.

**Symptom.** A prefork server created the client at import. Each call in a worker process waited without a limit.

**Cause.** The constructor started the client's thread, which a fork does not copy.

**Fix.** The thread starts at the first call, so an unused client works in each child. One that the parent has used raises an error that names the fork, because its sockets belong to the parent.

**Tests.** `test_process_lifecycle.py`.
