# A delete by plain name left the superseded output

A model-run review of the release found it.

**Symptom.** The delete succeeded, and the generations that resets and retries had replaced stayed readable. Release 0.3.0 had removed them with the stream.

**Cause.** The request went only to the alias.

**Fix.** `ExecutionDeleter` lists the name's generations, and deletes those whose chain leads to the selected one, with their side generations. The selected one comes last, so a repeat after a failure finds the rest. Other executions and messages stay.

**Cost.** Each delete that reaches a generation by its plain name lists the name's generations.

**Tests.** `RandomizedExecutionTest`.
