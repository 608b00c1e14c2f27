# Small records became large responses outside the output limit

An independent model-run test of the limits appended text records of 16,000 line feeds to a stream with 5,000 stalled `live=sse` readers.
The node, with a heap of 512 MiB, exited with `OutOfMemoryError`.

**Cause.** Output of up to 16 KiB was always admitted, by its size before encoding. Each reader then got its own encoding of 96 KB. JSON
escapes in `/v1/events` and in lists of attempts, and the refusals of a batch, expand in the same way.

**Fix.** `StreamDataEncoder` shares the encoding among readers, and `EventEncoder` shares equal text events. For what cannot be shared,
`OutputBudget` has a hard limit on encoded bytes, a quarter above the limit. Beyond it, an event stream with over 32 KiB unsent is closed,
another response of that size becomes `UNAVAILABLE`, and stalled connections are evicted.

**Cost.** At the hard limit, a reader that keeps up can be closed too. It resumes from its last position.

**Tests.** `RequestMemoryTest`: `stalledReadersShareAnExpandedEncoding`, `expandedEncodingsOfDifferentStreamsAreBounded`,
`expandedResponsesOfStalledClientsAreBounded`.
