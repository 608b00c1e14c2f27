# An emptied node blocked the selection of the stopped history

An independent model-run test of the [separation of histories](diverged-histories.md) restarted the emptied nodes before it had forced
the last stopped one. The remaining nodes refused the command, or an emptied node stopped too.

**Cause.** Any answer from the node that had caused the stop counted as the other history. That node also followed the stop that it had caused.
The manual omitted the forced recovery of shards whose majority was emptied.

**Fix.** The stopped node asks whether that node still has a forced recovery of the other history. A node ignores a stop that names it.
The procedure has the order and the last step.

**Second fix.** Another emptied node still followed the stop, because its map equals that of a node that must stop. A resumed node now
passes the ended stop to each node that joins through it, which stores it in `history.resumed`. If the other history has no forced recovery
of its own, the two nodes compare their members and removals instead.

**Cost.** One file, and a new field in two control messages.

**Test.** `FaultsAfterRestoreTest.emptiedNodesJoinDuringTheSelectionOfAStoppedHistory` and
`RestoredVotersTest.emptiedNodeDoesNotCountAsTheHistoryThatItRanBefore`.
