# Forks, cron runs and the upgrade in the resolver

## Problem

Both plugins searched histories, claims and tombstones for a run's stream, and a reset or a retry still showed committed steps twice. With generations a
plugin computes the name, so the resolver has to supply what that name cannot say: which earlier output a run continues.

## Decisions

**A plugin knows only that a run may continue something.** It sets `seeded` for resets, retries, later cron runs and runs without a header. The resolver then
creates an empty generation, a fork or a redirect, and the cluster keeps the first decision.

**Cron runs are redirected.** A generation per run would end a bare `EventSource` after the first. One generation for all runs fails too: the run after a
reset shows no trace of it, and its producer could not be told from a zombie's. A redirected run is numbered by its start time. Its predecessor may
have expired before its first task, so the resolver then uses the end of the first run's chain.

**There is no cutover time.** The first design stored one, with a command to set it. But only a root's first run is ambiguous, and it can have an old
stream only if its plain name has a stream or a tombstone, which the shard knows. One background pass binds the open streams, with one request each.
A reset or a retry is bound, not forked, if a released worker wrote for it or scheduled something without a scope header.

**An execution's generations form one chain.** A fork supersedes the chain's last generation, not its base run's. The first `next` is final, so resolvers
need no lock. Children that a reset discards write to a side generation, because a second reset can inherit them. A fork that is seeded after a later
one is superseded at once, and still serves as the base of further resets.

**A child appends its own run id to its producer.** The first version used an index from the parent. But if the reset point lies between a child's initiation
and its start, Temporal may start it again with the same header.

**Many abandoned activities get producers of their own.** The alternative was a command with which the resolver prunes the concurrent tasks. The order
across producers already covers them, so only the prompt withdrawal of a timed-out attempt moves to the resolver.

## Upgrade results

Each release's cluster and worker ran random workflows with children, parallel activities and continue-as-new. The worker was killed mid-run, everything was
upgraded, and every fifth workflow was then reset. The conformance suite's oracle checked each stream under its old name.

| Release | Java | TypeScript |
| --- | --- | --- |
| 0.1.0 | 30 of 30 exact | It had no plugin |
| 0.2.0 | 35 of 35 | 35 of 35 |
| 0.3.0 | 35 of 35 | 35 of 35 |

`UpgradeTest` repeats the stored formats with scripted workers. `MigrationBenchmark` times the background pass, with one node, one resolver and Temporal's development server.
On a shared machine with a load average near 50 on 32 cores, it bound 3,000 workflows in 5.5 s with 3,005 requests, and in 24 s with 5,249. The second run's streams were old enough
for the sweep, whose 100 requests per second would explain that difference. Every redirect was right, and every hundredth workflow then wrote without a resolver.
At those rates, two million take 1 to 4.5 hours. The default rate limit alone would allow 17 minutes with one resolver, and 42 with four. A workflow that writes meanwhile is bound at once.

## What remains

- A reset of a child that shares a stream does not fork the root's stream. That would need lists of excluded producers, and would fail the root's running attempts.
  A prefix cannot say "every child but these", and the root's later children have no names yet, so the seed's format would change. That has not been built.
  A second review of that design, by reading, found three more obstacles. A resolver of 0.4.0, which every Java worker of that release runs and no feature level excludes, would later fork
  the root from its first generation and drop the root's commits in the child's fork. Descendants share one flat prefix, so the future children of a discarded grandchild could not be excluded.
  And a child that is reset after its parent has taken its result can outlive the root, so it needs its own stream anyway.
- A released child that may outlive its root moves to its own stream at the upgrade, because a redirect cannot change when the root's stream closes.

## Wrong guesses

- A closed parent's description does not list its abandoned children, so their policy comes from its history.
- Inverting the stream namer is unsafe with an empty prefix: `b/x` then looks like a deleted workflow. The resolver requires that Temporal knows the id.
