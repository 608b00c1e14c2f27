# A reader of a deleted generation waited forever

An independent model-run test found it on real processes.

**Symptom.** A reader that followed a fork to a deleted successor, or that started after a chat's delete, got only keep-alives. Successors that formed a cycle made a reader reconnect without end.

**Cause.** A new cursor ignores tombstones, because a plain name can return. No attempt can create a generation again that was deleted after its end or its fork.

**Fix.** After a generation's tombstone, a cursor describes the stream again as a waiting reader, which the shard refuses with `STREAM_NOT_FOUND` if the generation cannot return. The resolver and the seeds still get the tombstone. All readers fail with `STREAM_CONFLICT` at a successor that they have already followed. A reader no longer waits for a `PUT` that revives such a generation.

**Tests.** `SuccessorReaderTest`, `generations.test.js` and `test_reader.py`.
