# Changes of leader postponed the erasure of offloaded records without a limit

An independent model-run test found it on real processes.

**Symptom.** With terms of a twentieth of the deadline, deleted records stayed in their record object.

**Cause.** An erasure took three sweeps of one term, by default 45 minutes apart: a survey, the recalls and the copy. The next term's first sweep archived the recalled names again.

**Fix.** A term's first sweep only surveys, so it keeps earlier recalls, and the other two follow at once. It selects only objects that are an erasure step old, which their ids state. Without that condition, each handover would rewrite every object with a new deletion. Reading also showed that a restarted leader could take a passive sweep's pause of 10 minutes before its first real one; that pause now applies only to passive sweeps.

**Cost.** One more pass over the stream rows per term. A term that is shorter than two such passes still erases nothing.

**Tests.** `ErasureTest.archivedRecordsLeaveTheStoreThroughShortTerms`.
