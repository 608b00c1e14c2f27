# A batch decoded records by the content type of an alias

**Found by** an independent model-run test.

**Symptom.** JSON `"123"` was committed as `123`.

**Cause.** A plain name without a stream is described by its alias, and the gateway did not compare the described name.

**Fix.** `ContentKindCache.findContentType` treats another name's description as absence, for requests and sockets.

**Cost.** None.

**Tests.** `ContentTypeChangeTest`, `SocketCommandTest`.
