# A nested DBOS step that outlives its caller fails

An independent model-run test of the DBOS adapter started an `output.runStep` inside another one, and awaited it only in the enclosing
plain step. Its write threw `append after prepare or abort`, and the workflow failed. The same program passes with the 0.2.0 adapter.
From reading the code, such a step's `close` is ignored, so the stream ends only when the resolver closes it.

**Cause.** A [nested step](dbos-nested-step.md) writes to its caller's attempt, which is sealed when the caller returns.

**Open at first.** These designs were rejected without an implementation:

| Design | Problem |
| --- | --- |
| The caller awaits its nested steps before `prepare` | A nested step that awaits the caller's result deadlocks, and a long one counts against the caller's `timeoutMS` |
| Late writes open another attempt | One step's records no longer commit atomically, and can commit although the caller's attempt failed |
| Calls inside a plain step never join their caller's attempt | A nested step's records commit ahead of its caller's, and stay if the caller fails |

The caller must await the nested step, or the enclosing plain step must start it.

**Test.** `dbos.test.js`.

**Final fix.** [Nested steps are refused](dbos-nested-step.md) at their start, with an error that names the alternative.
