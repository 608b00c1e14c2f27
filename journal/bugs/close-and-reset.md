# A close that races with a reset

An independent model-run review of the Java plugin suspected this fault, and tests confirmed it in both plugins. A resolver learned that a
workflow had ended, and stalled before its close. The workflow was reset, and the new run wrote to the open stream. The close then ended
that stream, so the run's output split over two streams and `getStreamName` changed its answer.

## Fix

A close cannot be conditional on the reference without a new log format. The reset run therefore decides from Temporal's state, which
does not change: if the runs before it ended by themselves, it closes their stream and claims the next name. That costs two requests to
Temporal at its first lookup, and one for each earlier run that never used the stream.

A reset of a running workflow terminates it with the identity `history-resetter`. Temporal does not document that, so
`resetRunWithoutOutputKeepsTheStreamThatItEnded` and `resetRunKeepsAStreamThatAnAdministratorCloses` guard it. The first version tested
the prefix `history-`, which an independent model-run review found too wide: the server's other terminations have the identity
`history-service`, and the race remained after them.

It still remains when the ended run is itself a reset that never used the stream. The closer stores that run and reads it back, and the next
reset run must do its search before that and its `open` between that and the close.

`StreamOwnershipTest` and `temporal-ownership.test.js` delay the close.
