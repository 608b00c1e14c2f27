# A TypeScript attempt ignored options that are class accessors

An independent model-run test of the TypeScript client showed it on real processes.

**Symptom.** The options were a class instance with a getter such as `contentType`, and the `open` omitted that field. 0.2.0 does the same.

**Cause.** `AttemptWriter` copied its options with a spread, which omits inherited properties.

**Fix.** It also reads each documented option by name. The spread remains, so a node still refuses a misspelled option.
The client, readers, listings and resolver already read theirs by name. Java has builders.

**Test.** `many-predecessors.test.js`, "an option can be a class accessor" and "every option can be inherited".
