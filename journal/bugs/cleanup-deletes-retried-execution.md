# A delete by plain name removed a running later execution

An independent model-run test found it on real processes.

**Symptom.** A workflow id was reused, and the second execution was retried before its first write. The first execution's cleanup then deleted it. Between `supersede` and `seed`, the same happened to any later execution.

**Cause.** `AliasHistory` took every seeded generation for a fork of the alias, and `NameRouter` took a superseded alias for an ended one.

**Fix.** Both follow the alias's chain of successors. A generation continues the execution only if it is in that chain, and the execution runs until the chain's last generation has closed. An earlier execution whose first write comes late also marks the alias as a later one.

**Rejected.** Carrying the answer in `BeginSeed`. That needs a new format, and the rows already have the chain.

**Cost.** A seed's steps load the alias and its successors.

**Tests.** `RandomizedExecutionTest`.
