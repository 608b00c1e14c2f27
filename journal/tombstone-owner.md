# A deleted stream without records

An independent model-run test of the Temporal plugins saw a deleted stream without records return, and `getStreamName` throw for an execution
that never had a stream.

**Cause.** Both cases left the same histories and tombstones, because a tombstone had no owner.

**Fix.** The tombstone of a closed stream keeps its reference, and so does the name's next incarnation. After a refused claim for an execution
without output, both plugins read it. Their own reference confirms the refusal, and an earlier execution's lifts it. No command reads the field, so
logged entries apply as before.

An open stream leaves no reference. If it had no records and was deleted during its run, a reader must still get the end marker.

**Cost.** A tombstone and the row of a reused name grow by the reference, which is about 130 bytes and the workflow id for Temporal. Row version 6 and
client protocol 2 changed, and the HTTP API has one more request. `getStreamName` waits up to the clock skew margin after the other stream's delete.

**What remains.** A tombstone has only the last owner, for the grace period, and none if release 0.2.0 wrote it. Without an owner, or with a later execution's,
the former rule applies: only a delete of the name to claim after the end refuses it. An exact answer would need state for every
deleted stream, without a bound. The resolver still counts a child's output as its parent's with `separateChildStreams`, because it does not know that option.

**Test.** `StreamOwnershipTest` and `temporal-ownership.test.js`. The first has an expected failure for a later execution's tombstone.
