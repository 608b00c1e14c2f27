# A forced cluster with a new node takes over later nodes

An independent model-run test of the [refusal of a forced recovery](two-writable-histories.md) replaced all founders, restored and forced
two of them, and added a node. When the later nodes returned, they discarded their data, and no forced node stopped.

**Cause.** From the code: `RelayLink` withholds only the records of a removed peer. The later nodes do not know the new node, so they
merge its map, which has the forced descriptors.

**Fix.** The maps of [diverged histories](diverged-histories.md) are not merged, whichever node sends them. The forced nodes stop once
the later ones have a leader.

**Test.** `LostMembershipTest.replacementNodeDoesNotTakeOverAClusterThatReplacedAllFounders`. The case passes on real processes too.
