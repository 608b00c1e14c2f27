# A TypeScript attempt ignores options that are class accessors

**Open.** An independent model-run test of the TypeScript client showed it on real processes. No fix was tried.

**Trigger.** The options are a class instance with a getter such as `contentType`. Use own properties.

**Cause.** `AttemptWriter` copies its options with a spread, as 0.2.0 does.

**Fix left to try.** Copy each field by name.

**Test.** An expected failure in `many-predecessors.test.js`.
