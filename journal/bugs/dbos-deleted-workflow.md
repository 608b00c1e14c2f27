# A deleted DBOS workflow got no end marker

An independent model-run test of the DBOS adapter called `deleteWorkflow` before the resolver's sweep. The stream stayed open.

**Cause.** The resolver could not tell a deleted workflow from another database's.

**Fix.** The reference, now `dbos2`, holds the random id of an application version, which DBOS never deletes. A resolver whose database
has that id but not the workflow ends the stream as `unknown`. A step checks its ownership before `prepare`, and aborts after a delete.

**Limits.** A `dbos1` reference names no database, so its stream stays open. A delete between `prepare` and the outcome destroys the
checkpoint, so an operator must decide that attempt. Until then the stream gets no end marker. No safe default exists: an abort
could lose a checkpointed step's records, and a commit could publish a failed attempt's.

**Test.** `dbos.test.js`.

**Final fix.** The source answers `lost` for such an attempt. The resolver closes the stream with `outcome-lost` and then aborts the attempt, so
readers get an end marker that says that records may be missing.
