# A Durable Streams reader got `[]` in a text stream

An independent model-run test of the core aborted an attempt before its `open`, started `@durable-streams/client`, and let the retry open the stream
as `text/plain`. The reader got `[]Hello world` with `long-poll`, and `[][Hello world]` with `sse`. 0.2.0 has it.

**Cause.** The abort creates the stream with the placeholder type `application/json`, so the first page was `[]`. That client decodes all
pages with its first response's type. The [earlier fix](stale-content-type.md) covered only cursors.

**Fix.** Until an `open`, create or close makes the type final, `HEAD` and a `GET` whose `offset` names no incarnation get 404, as they did before the abort.
`StreamInfo` is part of the released client protocol and has no field for that state. So if a description may be a placeholder, `ContentTypeGuard` sends the new
query `DescribeConfigured`. Refusing `Query.Read` was not tried, because it would change the Java client's reads and miss `now`, `HEAD` and `sse`.

**Cost.** Those requests need a second query on an empty JSON stream. A reader of a JSON stream gets the 404 too, also from the TypeScript `readRecords`
with an explicit `offset` of `-1` or `now`.

**Limit.** Descriptions, listings and reads with an offset token, with `last` or without `offset` still show the placeholder type. That client starts with
`offset=-1` by default, so it sees the type only if its caller passes a token for the unconfigured stream. A 404 for a token would mean that the stream was deleted.
A second independent model-run test showed that with a token from `?last=200`, which `ContentTypeChangeTest` has as an expected failure.
A stream that is closed before any `open` also keeps the placeholder type.

**Test.** `ContentTypeChangeTest.firstReadOfAnUnconfiguredStreamGets404`, `firstReadThatRacesTheOpenReturnsNoPlaceholderType` and `PlaceholderContentTypeTest`.
