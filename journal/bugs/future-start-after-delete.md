# A zombie with a wrong clock entered a deleted name

**Found by** reasoning about [shard time](../shard-time.md).

**Symptom.** An attempt started before a delete and opened after it. It was accepted if its clock was ahead by under an hour, or if the
nodes had restarted with clocks behind.

**Cause.** A deleted name fences unopened attempts only by their start time, and both errors put that time after the delete.

**Fix, in part.** A start time in the future proves that a clock is wrong. A deleted name now refuses one that is ahead by more than the skew
margin, unless it is later than the delete by more than the hour that bounds the error. Only the leader checks this, so logged commands
apply as before.

**Cost.** A correct attempt whose clock is ahead by over 2 s cannot reuse a name for up to an hour after its delete.

**What remains.** If the first `open` arrives [over the skew margin after the delete](open-within-skew-margin.md), and is delayed by the error
minus that margin, its start time is ahead by at most the margin. It then has the same bytes and arrival time as the `open` of a new run
whose clock is within the margin, which must be accepted. The epoch does not help, because engines
may restart it for a reused name, and the zombie's can be above every epoch that the deleted stream saw.

**Fixed for generations.** A [generation](../generations.md) names its chain, so its tombstone decides by epochs. For a plain name the remaining case is a limit.

**Tests.** `ChainFenceTest`, and `DeletedNameClockTest` for plain names.
