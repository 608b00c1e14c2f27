# A LangGraph graph deadlocked the Python worker

Independent model-run tests stalled a worker in two ways. The garbage collector finalized an earlier loop within a process-wide lock that the finalizer took too.
A blocking subgraph in an async node called its parent's async checkpointer on the event loop.

That lock is gone, and only LangGraph's own saves now reach the checkpointer. The collector no longer closes a blocking graph, because that waits for its threads: the attempt's end does.
`test_langgraph_journal.py` has a test for each.
