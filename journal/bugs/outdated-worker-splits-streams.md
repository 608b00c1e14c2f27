# A TypeScript worker of 0.3.0 that survived the upgrade split streams

An independent model-run test found it.

**Symptom.** Its records went to `<id>~<run id>`, and the workflow's stream ended as `completed` without them.

**Cause.** It skips a name whose reference it cannot parse, and claims the next one. Nodes refuse old Java workers by their protocol version, but HTTP has none.

**Fix.** The HTTP API refuses an `open` with a `temporal2` reference or with the content type of that worker's probe, and Temporal retries the activity on another worker. The binary protocol still accepts one, so tests can store the released formats.

**Wrong guess.** The reference alone was not enough. The probe has none, and created a plain stream that hid the alias.

**Test.** `AttemptEndpointTest.openOfAnOutdatedTemporalWorkerCreatesNoStream`.
