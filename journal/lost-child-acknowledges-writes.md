# A returning child of a lost split serves requests before it is replaced

An independent model-run test returned later nodes to a forced cluster under load. For a few seconds a forced node answered with the lost
history, and acknowledged appends to it. Four runs lost 4 to 193 acknowledged appends.

**Cause.** From the logs: the children of the lost splits recover among themselves and lead in their old terms, and requests at a forced
node reach them. New splits then reuse their ids, and snapshots replace them. The routing was not traced.

**Open.** No fix was built. Left to try: neither route to nor run a shard whose range lies inside a descriptor of a later forced term.
That conflicts with keeping a child that an intact majority still runs, which `LostSplitTest` requires, so the child must stop for an
operator and keep its data.

Emptying the later nodes before they return avoids the bug.

**Test.** `LostMembershipTest.childOfALostSplitServesNoRequestAtAForcedNode`, as an expected failure. It shows the wrong reads.
