# A DBOS workflow failed when it returned to a worker of 0.3.0

An independent model-run test found it on real processes.

**Symptom.** Every try of its next step got `FENCED`.

**Cause.** A `dbos2` reference lacks the run, so the newer adapter claimed 2^48 + 1. The old adapter's run is a time.

**Fix.** After such a reference, an execution claims the run that the old adapter would, and 2^48 + 1 only if that is fenced.

**Cost.** For that one recovery, the order of a zombie and its successor depends on the Postgres clock, as in 0.3.0.

**Limit.** The old adapter cannot parse a `dbos3` reference. If the newer worker dies between a `prepare` and its checkpoint, the old one gets `IN_DOUBT` in every try: one of nine workflows in the finder's script.
Writing `dbos2` again would bring back the dependence on the clock for good.

**Tests.** `dbos.test.js`: a worker of 0.3.0 after a newer one, and one whose clock was ahead.
