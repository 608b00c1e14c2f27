# A live reader kept the placeholder content type

An independent model-run test of the core aborted an attempt before its `open` had arrived, while a reader waited for the stream. The
retry opened it as `text/plain`, and the reader got `"records":[Hello, world]`. Such a record could also add fields to its event.

**Cause.** The abort creates the stream as `application/json`, and the first `open` or create sets the type within the same incarnation.
A cursor reported the type only once, so the gateway copied unvalidated records as JSON.

**Fix.** `TailCursor` reports the configured type before the first record, whether the snapshot or its own description arrives first.
A `live=sse` response ends if the type turns out to be binary, because its headers did not announce base64. It costs that reader one reconnect.

**Replaced.** [A content type no longer changes](empty-json-page-enters-text.md) within an incarnation.

**Test.** `ContentTypeChangeTest`.
