# Erasure

## Problem

A deleted, trimmed or withdrawn record was unreadable at once, but only further writes removed its bytes. An idle node kept them in its log, its segments and its backup indefinitely.

## Choices

| Question | Alternative | Decision |
| --- | --- | --- |
| Overwrite, or delete a key per stream? | A key per stream does not cover a trim or a withdrawn attempt, and the keys need erasure and backups of their own | Rewrite the files |
| When? | A timer per delete would rewrite a segment for each | In passes, four per deadline. Every second one compacts the store, and a file has its start time, so restarts do not postpone it |
| What does a pass drop from the log? | Dropping all of it would make followers and the backup copy whole shards | Only entries that they have had time to get: a sixteenth of the deadline, and at most 10 minutes |

## Evidence

`ErasureTest` decodes the nodes' files and the objects, and searches them for the erased records. It fails for each of five planted omissions.
On a real `dev` node with a deadline of 60 s, a deleted text left the node's files within 31 s.

## Open

The default deadline makes a shard upload a base every 12 hours, which is costly for a large store without [tiering](tiering.md).
