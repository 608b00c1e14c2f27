# The names `.` and `..` gave unrelated errors in TypeScript

An independent model-run test of the TypeScript client suspected it, and a run against a node confirmed it. `readRecords` and
`deleteStream` failed with "the stream name is missing or empty" for `.`, and with "no endpoint has the path /v1/" for `..`. Nothing was lost.

**Cause.** The URL standard removes dot segments from a path, also percent-encoded ones. **Fix.** Both calls throw a `TypeError` that
names the cause. The other calls carry the name in a query or body, and the CLI sends its path unchanged.

**Test.** `text.test.js`.
