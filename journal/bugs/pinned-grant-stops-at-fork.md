# A grant on one generation stopped its reader at a retry or reset

An independent model-run test found it on real processes.

**Symptom.** A page had a read token for the result of `getStreamName`. After a workflow retry it dropped the superseded records, and got 403 for the successor.

**Cause.** A grant compared names only, and a fork's name is a run id that does not exist when the token is signed.

**Fix.** If a read of a generation lacks a grant, and the token has one on another generation of that name, `ForkAuthorizer` follows `next` from that one, also through tombstones. It follows no redirect. Only reads are extended. `supersede` now needs `admin` on the plain name, like `seed`, because its caller chooses the successor.

A second test found that `POST /v1/events` got 400, because its body was released before the handler started again. It is now released once the handler has started.

**Open.** The link has no incarnation, so a grant also covers an unrelated stream that reuses a deleted fork's id. The plugins never reuse one.

**Cost.** One description per link, for requests that were refused before. Each I/O loop caches the last fork of each granted generation, so a reader that follows a chain pays one per fork.

**Rejected.** A pointer from the fork to its origin needs a new row format, and misses existing forks. Covering all generations would open other executions.

**Tests.** `SecuredClusterTest`, over HTTP and the binary protocol, and `GenerationAccessTest`.
