# A Durable Streams reader got `[]` in a text stream

An independent model-run test of the core aborted an attempt before its `open`, started `@durable-streams/client`, and let the retry open the stream
as `text/plain`. The reader got `[]Hello world` with `long-poll`, and `[][Hello world]` with `sse`. 0.2.0 has it.

**Cause.** The abort creates the stream with the placeholder type `application/json`, so the first page is `[]`. That client decodes all
pages with its first response's type. The [earlier fix](stale-content-type.md) covers only cursors.

**Tried and undone.** Until an `open`, create or close, `HEAD` and a `GET` from `-1` or `now` got 404. That fixed the case, but not a read from a token
of `?last=200`, or of a stream that was closed before any `open`. It also refused reads of JSON streams that both releases serve: an independent
history checker reported a stream that had disappeared, and an upgrade check failed.

**Fix.** An abort carries the content type, and an incarnation's media type never changes. An open with another type starts a new incarnation that keeps the fences, so a reader of the
placeholder gets 410. On a [generation](../generations.md), an abort creates no stream. Cursors no longer watch for a change of type.

**Test.** `PlaceholderContentTypeTest`.
