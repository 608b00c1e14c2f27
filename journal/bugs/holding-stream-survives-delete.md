# A delete by plain name left a resolver's holding stream

An independent model-run test found it on real processes.

**Symptom.** `ID.held~side` was still listed after the delete of its execution.

**Cause.** `ExecutionDeleter` took it for the side generation of `ID.held`, which does not exist.

**Fix.** It also assigns `ID.held~side` and `ID.copy~side` to `ID`. Removing any dotted suffix would delete the side generations of other executions.

**Test.** `GenerationTest.deleteByPlainNameRemovesTheResolversTemporaryGenerations`.
