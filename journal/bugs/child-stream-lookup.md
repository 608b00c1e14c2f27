# A child cannot write if the token or streamNamer rejects its workflow id

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** The root `chat:42` starts a child with a generated id. Each task of the child that writes fails if the token covers only the prefix `chat:`,
or if `streamNamer` throws for that id. Release 0.2.0 has both cases. In 0.1.0 such a `streamNamer` works.

**Cause.** A child that outlives its root owns a stream, so each write first names and describes that stream.

**Fix.** If `streamNamer` throws or returns null, the child has no stream of its own. This assumes that the function is deterministic.

**Cost.** One more call of `streamNamer` per lookup.

**The token case** remained at first, in Java and TypeScript. Ignoring `FORBIDDEN` was rejected by reading the code: a worker with a wider token can claim the child's stream
while the root's is closed. If the root then gets an open stream again, after a delete, the child's output would split. Stream generations fixed it: a child that shares its root's stream never names its own id.

**Test.** `ChildLookupTest`, for `streamNamer`, and `temporal-children.test.js` for the token.
