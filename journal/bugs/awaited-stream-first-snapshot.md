# A waiting reader missed an incarnation before its first snapshot

An independent model-run test of the core found this by reading. A reader learns that its stream is absent, and the stream is created and
deleted before the subscription delivers its first snapshot. The reader kept waiting, instead of getting `STREAM_NOT_FOUND`.

**Cause.** The cursor asked for a [missed incarnation](awaited-stream-position.md) only from the second snapshot of an absent stream on.

**Fix.** It asks after every such snapshot that arrives after it has sent its last query.

**Cost.** A reader that starts a new subscription to an absent stream sends one more query.

**Test.** `AbsentStreamTest.reportsAnIncarnationThatItMissedBeforeItsFirstSnapshot`. It was not reproduced on real processes.
