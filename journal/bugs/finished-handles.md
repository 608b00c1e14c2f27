# Handles of finished attempts stayed in a connection's memory

This was a known limit of the [connection budget](connection-memory.md).

**Symptom.** After 5,000 concurrent attempts had been aborted, three nodes still held 5,000 handles. A node without memory could close such an idle connection.

**Cause.** A handle could be rebound, but no message unbound one.

**Fix.** The client sends `RESET_HANDLES` when under a quarter of a connection's handles are active. In the same run, no handle was left after 12 s.
Unbinding at a commit or abort was rejected, because it misses the attempts that another process decides.

**Cost.** A new message in version 2 of the client protocol, a timer per connection with over 8 handles, and a second binding of the active attempts.
Up to 8 handles stay, so that an idle client has no timer. Clients of earlier releases keep all of theirs.

**Tests.** `HandleResetTest`, `HandleMemoryTest`.
