# An attempt whose outcome was unknowable lost its records

An independent model-run test found it.

**Symptom.** A completed attempt's commit was lost, and Temporal deleted the history. The resolver withdrew the only copy of its records.

**Cause.** Only a commit kept records, and the resolver could not prove the completion.

**Fix.** Temporal's resolver commits a copy to the stream's side generation first. The stream still ends with `outcome-lost`.

**Limit.** Other engines' resolvers keep no copy. Neither does this one for an attempt in a side generation, or if that generation is closed.

**Test.** `TemporalOutcomeTest`.
