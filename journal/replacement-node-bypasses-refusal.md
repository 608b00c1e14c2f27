# A forced cluster with a new node takes over later nodes

An independent model-run test of the [refusal of a forced recovery](two-writable-histories.md) replaced all founders, restored and forced
two of them, and added a node. When the later nodes returned, they discarded their data, and no forced node stopped.

**Cause.** From the code: `RelayLink` withholds only the records of a removed peer. The later nodes do not know the new node, so they
merge its map, which has the forced descriptors.

**Open.** No fix was built. Left to try: withhold the records of an unknown peer whose id is from a later forced block, until its
descriptors show a common voter, and refuse it otherwise. That would also let one stale node stop a cluster that has replaced all its
founders since a forced recovery, so the refusal should first require a quorum of the later nodes.

Keeping nodes with later data away from the forced cluster avoids the bug.

**Test.** `LostMembershipTest.replacementNodeDoesNotTakeOverAClusterThatReplacedAllFounders`, as an expected failure.
