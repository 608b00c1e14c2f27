# Leaving a loop over streamEvents could hang

The differential test hung in TypeScript after an error in the loop's body. LangChain's tracer waits for each event to be read, and the loop's end waits for the graph's functional tasks.
Without the plugin that hung in 1 of 300 runs, and with it in 3 of 8.

A task no longer waits for its events, which LangChain buffers without a limit anyway. Then 300 runs had no hang. Seed 194 of `langgraph-differential.test.js` showed it.

Later seeds found two more faults after an abort. A replayed event that reached the closed stream threw an uncaught exception on Node.js 20 (2053), and the closed tracer dropped
the events of a task whose result LangGraph still saved (2426). Events are now captured after the close, and never throw. Each seed shows its fault only at some timings.
