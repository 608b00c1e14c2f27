# A resolver ignored a child's attempts under a namer with two prefixes

An independent model-run test of the connectors killed the worker of a child's activity after its completion. With a `streamNamer` whose
prefix depends on the workflow id, the records never appeared, and the stream never ended.

**Cause.** The resolver accepted a stream that started with the prefix of a sample id, or with the name of the reference's workflow. A
child's attempt has the child's reference, in the stream of its root. A truncated name failed the same comparison.

**Fix.** `ResolverSource.mayOwnAttempt` accepts every attempt of the namespace that is not the default producer's. `getOutcome`, which may
block, then compares the stream with the name of the child's root, and leaves a foreign attempt alone.

**Cost.** One history read for each child run with an idle attempt under another prefix of the same namespace.

**Test.** `ChildResolverTest`.
