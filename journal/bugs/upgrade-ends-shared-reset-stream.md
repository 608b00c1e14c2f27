# An upgrade ends the stream that a reset run shared under release 0.2.0

An independent model-run test of the Temporal plugins found this with Java workers.

**Symptom.** Under release 0.2.0, a root is terminated and reset before its stream closes. The reset run is looked up or its child writes, but it does not write itself. After the
upgrade, that stream ends with `terminated`, and the run gets a new one without the child's record.

**Cause.** In release 0.2.0, neither action changes the stream's reference, so `continueStream` sees a stream that the reset run has not used.

**Fix.** A child's stamps have no owner in 0.2.0. If a descendant of the reset run has such a stamp after the end, the run continues the stream. Children with
separate streams now stamp `self` too, so that the rule never applies without an old worker. With real workers of both releases, the streams of a new and an inherited child stayed whole.

**Cost.** Each search that closes a stream for a reset run first reads up to 16 histories. Concurrent searches each do so, which is why there is a bound.

**What remains.** The run was only looked up, no write of its children had completed, or that stamp is beyond the bound. A lookup of 0.2.0 stores nothing,
so the cluster and Temporal look as they do when a [delayed close](close-and-reset.md) is on its way.

| Attempt | Result |
| --- | --- |
| Continue every open stream, as 0.2.0 does | Failed: all four cases of a delayed close in `StreamOwnershipTest` fail again |
| Mark new references in the namespace id, and continue unmarked streams | Not built: a resolver of 0.2.0 ignores a stream whose namespace id differs |
| Mark them by percent-encoding a letter of the namespace | Not built: 0.2.0 would decode it, but operators copy that field into commands |

**Tests.** `StreamOwnershipTest.resetRunKeepsAStreamThatItsChildSharedBeforeAnUpgrade` and the test after it. `temporal-ownership.test.js` tests the child, and expects the
failure after a lookup.

**Fixed** by stream generations. No lookup closes a stream. The resolver gives a reset run the surviving records of the released stream, so none is lost.
`temporal-upgrade.test.js` resets a running and a terminated workflow of a release.
