# A resume lost the records of a node's loop over a subgraph

An independent model-run test of the new [journal](../langgraph-journal.md) found two regressions. After an `interrupt` that the same attempt answered, the subgraph's items counted as
delivered, although only the node's earlier try had got them. And a subgraph's replayed events waited for the activity's own loop, until their stream had closed.

An item for a node's loop now counts only for that try, and events wait only for the items that they derive from. The journal tests show both.

The differential test found a third: a resume in the same attempt withdrew the records of a subgraph that still ran, and so left them out of its manifest. `test_langgraph_calls.py` shows it.
