# The tokens of a timed-out or failed model call committed

Independent model-run tests committed "It is SydIt is Canberra" after a timeout, and when a node or a callback handler forwarded the tokens. Only stream items belonged to a call,
and only an `Exception` withdrew them.

Each model call, runnable and tool now has a savepoint, which covers a loop over it. A canceled one is withdrawn when its try succeeds. A later test found that LangChain cancels
its own task at a `break` from events, which the first version took for a timeout, and that a timeout in a loop's body looks like a `break` to the model. The loop's iterator now
tells them apart. `test_langgraph_calls.py` and `langgraph-calls.test.js` show these.

Further independent tests kept such tokens in TypeScript when a node read the model through a pipe, a reader, `.text` or its own generator. The call's savepoint now extends to the streams that derive
from its own. A generator's caller inherits no context, so its record belongs to the call, or to a graph's item, if it contains the text of the chunk that the loop holds.

In both languages, a graph that failed or timed out and was called again kept its first run unless the input was the same object. An equal input now counts, which costs one `repr` or `inspect` per outermost call.
