# A close that races with a reset

An independent model-run review of the Java plugin suspected this fault, and tests confirmed it in both plugins. A resolver learned that a
workflow had ended, and stalled before its close. The workflow was reset, and the new run wrote to the open stream. The close then ended
that stream, so the run's output split over two streams and `getStreamName` changed its answer.

## Fix

A close cannot be conditional on the reference without a new log format. The reset run therefore decides from Temporal's state, which
does not change: if the runs before it ended by themselves, it closes their stream and claims the next name. That costs two requests to
Temporal at its first lookup, and one for each earlier run that never used the stream.

A reset of a running workflow terminates it with an identity that starts with `history-`. Temporal does not document that, so
`resetRunWithoutOutputKeepsTheStreamThatItEnded` and `resetRunKeepsAStreamThatAnAdministratorCloses` guard it.

The race remains after a termination by the server itself, such as that of a child whose parent has closed, and when the ended run is
itself a reset that never used the stream.

`StreamOwnershipTest` and `temporal-ownership.test.js` delay the close.
