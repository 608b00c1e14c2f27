# A LangGraph resume lost the output of finished nodes

Independent model-run tests lost `updates`, `values` and events after a worker's kill, and the records of a task or subgraph that outlived its failed caller.
Output was stored from callbacks and from the loop's body, so LangGraph's save could precede it, or happen without it.

Each save now first stores a [manifest](../langgraph-journal.md), which costs one write per step. In TypeScript a canceled stream can throw between a result's save and its items,
which the first version missed; that result is now not saved. The differential tests kill an attempt after every save.
