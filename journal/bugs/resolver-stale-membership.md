# Resolvers kept leases for ranges that they could not serve

An independent model-run test of the connectors found four cases in which end markers and lost commits waited indefinitely.

| Case | Cause | Fix |
| --- | --- | --- |
| A member cannot reach Temporal, and its range has idle streams without a reference | Their checks need no request, and counted as answers | A member also calls `getGroup` every 2 s, and measures that silence separately |
| The namespace is created again | The resolver read its id only when it joined | That call returns the new id, and the member joins the new group |
| A member's token loses `admin` | Only a join checked the grant, and renewing a lease does not need it | A listing that gets `FORBIDDEN` ends the membership until a listing succeeds |
| Three members die, and the fourth loses Temporal | A standby watched one lease, and a sole member keeps its lease | A standby watches all four |

Workers cached the namespace id for ten minutes, so they wrote references that a resolver of the new namespace ignores. They now look it up
for each run. Runs that start within a second share one lookup.

**Cost.** One request to Temporal every 2 s for each member, within its rate, and about one per second for each worker that starts to write
for new runs. Three more idle subscriptions for each standby.

**Tests.** `ResolverGroupTest`, `NamespaceIdTest`, and "a run of a recreated namespace" in `temporal-outage.test.js`.
