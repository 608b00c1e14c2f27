# A disk error at the start had the exit code of a wrong setting

A model-run check on real processes made a file of the log impossible to open. The node exited with 1, although the docs state 70 for a disk error.

**Cause.** Only the handler for failures of a running node used 70. A failure of the start reached the handler that all commands share.

**Fix.** `ServerCommand` returns 70 if an I/O error of the storage layer ends the start. Refusals that an operator must resolve, such as a
damaged only copy, keep 1.

An independent model-run test then failed the open of `lock` with EIO, and still got 1, because `DirectoryLock` threw a checked exception.
It now reports I/O errors as the storage layer does. So do the start's moves to quarantine, its installation of a salvage, and its check for copied files.

**Cost.** None.

**Test.** `StartFailureTest`.
