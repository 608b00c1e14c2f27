# Evicted TLS connections kept their unsent output

An independent model-run test opened TLS connections, of which about 500 per second pipelined 25 reads of 15 KB and read nothing.
The node ran out of direct memory at heaps of 128 and 512 MiB.

**Cause.** `ConnectionBudget` released an evicted connection's charge at once, but closed the channel through the TLS handler. That
handler keeps the output for up to 3 s to send its close_notify behind it.

**Fix.** An eviction closes below the TLS handler. So do `ReceiveReservation`, for a stalled sender, and `FramedConnection`, if it has
unsent frames.

**Cost.** Those connections end without a close_notify, and lose their unsent output, as connections without TLS do.

**Test.** `ConnectionBudgetTest` (`evictionBypassesAHandlerThatDelaysTheClose`, `stalledReservationBypassesAHandlerThatDelaysTheClose`)
and `FramedConnectionCloseTest`.
