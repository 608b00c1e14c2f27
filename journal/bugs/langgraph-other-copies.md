# TypeScript ignored a second or bundled copy of LangGraph

Independent model-run tests committed a failed try's text with a copy below `langchain`, and with a bundle. Only the copy that epochstream resolves had hooks.

A hook in `@langchain/core` now patches each copy at its first call. A write after a node without hooks fails, so a bundle must keep `@langchain/*` external.
`langgraph-copies.test.js` shows both.
