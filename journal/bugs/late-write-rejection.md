# A late `write` ended the TypeScript worker's process

An independent model-run test of the connectors canceled an activity whose model callback then delivered one more token.

**Cause.** A write after the activity's end returned a promise that was rejected and not marked as handled, and Node.js exits on those.

**Fix.** The promise is marked as handled, like that of any other write. A caller that awaits it still gets the error.

**Test.** "an ignored write after the activity's end" in `temporal-activities.test.js`.
