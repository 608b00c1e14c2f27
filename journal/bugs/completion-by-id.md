# A completion by id from a TypeScript activity

An independent model-run review of the TypeScript package suspected this fault, and a test confirmed it. A worker died after `prepare`, and
another activity completed its activity by id through `Context.current().client`. The attempt stayed undecided, and its successors got `IN_DOUBT`.

That client has the worker's identity, whose suffix announces a stamp in the result. Its result has none, which looks as if a proxy had
removed the stamp. The plugin now removes the suffix from the identity of that client's activity calls, at no cost. A codec cannot
stamp these results instead, because a completion by token has no serialization context.

`temporal-failures.test.js` has the test.
