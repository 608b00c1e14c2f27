# Leaving a loop over streamEvents could hang

The differential test hung in TypeScript after an error in the loop's body. LangChain's tracer waits for each event to be read, and the loop's end waits for the graph's functional tasks.
Without the plugin that hung in 1 of 300 runs, and with it in 3 of 8.

A task no longer waits for its events, which LangChain buffers without a limit anyway. Then 300 runs had no hang. Seed 194 of `langgraph-differential.test.js` showed it.
