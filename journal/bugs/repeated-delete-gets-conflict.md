# A repeated delete got a conflict with the next execution

An independent model-run test found it on real processes.

**Symptom.** A delete with a deleted incarnation got `STREAM_CONFLICT`, and advice to delete the running generation.

**Cause.** `NameRouter` refused a cleanup of a later execution before it compared the incarnations.

**Fix.** It refuses only a request that would change the alias.

**Tests.** `GenerationTest.repeatedDeleteOfAnEarlierExecutionIsReplaced`.
