# The tokens of a timed-out or failed model call committed

Independent model-run tests committed "It is SydIt is Canberra" after a timeout, and when a node or a callback handler forwarded the tokens. Only stream items belonged to a call,
and only an `Exception` withdrew them.

Each model call, runnable and tool now has a savepoint, which covers a loop over it. A canceled one is withdrawn when its try succeeds. A later test found that LangChain cancels
its own task at a `break` from events, which the first version took for a timeout, and that a timeout in a loop's body looks like a `break` to the model. The loop's iterator now
tells them apart. `test_langgraph_calls.py` and `langgraph-calls.test.js` show these.
