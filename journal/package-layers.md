# Packages that depend one way

Three packages held 68 to 85 classes each, and `client` and `shard` had cycles between their packages. The table gives the largest set
of top-level classes that all reach each other, counted from the references in the class files.

| Module | Largest cycle before | After | Largest package before | After |
| --- | --- | --- | --- | --- |
| `shard` | 57 | 21 | 85 | 41 |
| `gateway.http` | 30 | 9 | 68 | 16 |
| `replication` | 10 | 2 | 69 | 16 |
| `client` | 21 | 21 | 39 | 37 |

Few references closed the large cycles. `ShardContext` named `ShardReplica` for four calls, and `CachedStream` named a record of `Leader`.
HTTP connections reached their shared state through the gateway, which names every endpoint. Others were constants declared in a higher layer.
`AttachedReplica`, `BlockedRequest` and `GatewayContext` replace those references.

A script took the references from javac, and made a declaration public only if another package uses it. The cost is about 900 more public declarations,
including mutable fields of `CachedStream` and `ShardContext`, and some that only tests use.

## What failed

The moves compiled and passed their modules' tests, yet broke two things that the compiler cannot see. `CommitHistory.getLastPosition` became public,
so Jackson wrote it into base manifests, which no restore could then read. And 17 planted bugs name their classes in strings. Run the backup and planted-bug tests after any such move.

## Left as it was

- `shard.state` keeps the cache, the applier and the store writer together, because they share mutable objects on the path of every append.
- Most readers of released formats are version branches in the current reader, and stay there. `InterruptedSalvage` and `DataDirectory` call each other, so the former is not in `server.migration`.
- `TailCursor` keeps its flags. Most of them are independent, so one state would not replace them.
