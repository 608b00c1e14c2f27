# A resume lost the records of a node's loop over a subgraph

An independent model-run test of the new [journal](../langgraph-journal.md) found two regressions. After an `interrupt` that the same attempt answered, the subgraph's items counted as
delivered, although only the node's earlier try had got them. And a subgraph's replayed events waited for the activity's own loop, until their stream had closed.

Events now wait only for the items that they derive from. The first fix for the items withdrew those of every other loop, and a further independent test lost a finished node's records when a later
node resumed the same subagent. An item that a node's loop has read now belongs to that try, like a record, so it is discarded or restored with it. The outer manifests list it too. The journal tests show all three.

The differential test found a third: a resume in the same attempt withdrew the records of a subgraph that still ran, and so left them out of its manifest. `test_langgraph_calls.py` shows it.

A sweep of kills over that program then reordered records: the second node's result also listed what the first had shown, and its replay moved them. Only the emitting try lists them now.
