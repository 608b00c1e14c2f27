# The tokens of a timed-out or failed model call committed

Independent model-run tests committed "It is SydIt is Canberra" after a timeout, and when a node or a callback handler forwarded the tokens. Only stream items belonged to a call,
and only an `Exception` withdrew them.

Each model call, runnable and tool now has a savepoint, which covers a loop over it. A canceled one is withdrawn when its try succeeds. A later test found that LangChain cancels
its own task at a `break` from events, which the first version took for a timeout, and that a timeout in a loop's body looks like a `break` to the model. The loop's iterator now
tells them apart. `test_langgraph_calls.py` and `langgraph-calls.test.js` show these.

An attempt at TypeScript's indirect readers and at repeated graphs (63bc5c80) was undone, because an independent model-run test lost records with it.

| Change | Loss |
| --- | --- |
| The call's savepoint extends to pipes, readers and `.text` | The call has one `isAwaited` for several readers, so after one reader's `break` a successful call counted as a lost race |
| A record that contains the current chunk's text belongs to the call | A short token matches a parallel branch's record |
| A graph's call with equal input is a retry | It may have another config, or continue a thread that has kept the first call's steps |
