# One conformance suite for the adapters of all languages

## Problem

Each plugin had scripted tests of its own naming rules, which passed while readers saw answers twice. A third language would have copied them again.

## Decision

One driver runs random programs, and each language supplies only an interpreter of 130 to 260 lines. [The suite's page](../conformance/adapters/README.md) has the interface.

| Question | Choice | Rejected |
| --- | --- | --- |
| The oracle | The completed attempts in the surviving histories, with their causal order | The results that the workflow returns, which miss canceled activities, terminated runs and all order |
| Where faults enter | A gRPC proxy per worker, which reads the step id from a completion and can signal the process at that instant | Hooks in each worker, which every language would implement differently |
| A production server | Temporal's own binary, built with Go in 95 s, on SQLite with the Docker image's archival settings | The development server, which has no setting for archival; rewriting its status in the proxy, which tests the guess |
| Upgrades | The same programs, started on a built release whose nodes, resolver and workers are then replaced | Only emulated requests, which remain as the fast test |

A seed does not determine the timing, so a failure keeps its histories and reads.

Temporal does not deliver an ended child's result to every reset run that has the child. The driver terminates a run that awaits only such children
for 10 s, and checks the stream against the terminated history.

## Results

| Plugin | Seeds | Exact |
| --- | --- | --- |
| TypeScript 0.3.0 | 1 to 100 | 30. In 59 the execution's own stream was wrong. One child never wrote after its root's history was deleted |
| TypeScript with generations | 1,001 to 2,000 | 990. Two workflows without output got no end marker after their first run's history was deleted, which the resolver now handles. Eight lookups failed in the suite's proxy |
| The same, after both fixes | 2,001 to 3,000 | 1,000, with 1,299 resets and 764 faults. A SIGHUP from outside the suite ended one worker during the run |
| Upgrades from TypeScript 0.2.0 and 0.3.0 | 60 each | 120 |
| Java, Python and TypeScript mixed | 1 to 100 | 100, in 140 s |

## Mistakes in the suite itself

- The proxy kept using a connection that Temporal had closed after five minutes, so only long runs failed.
- The check of the live reader passed for every fork. It exempts a reset after the end marker, which it recognized by the reader's last stream, but events keep
  the requested name. The summary now counts the exempt readers: 335 of 1,250 in the last run. The first 1,000 seeds ran without that check.
- After an upgrade, the plain name was expected to follow a reset after the end. A stream that a release stored keeps its name, so that case is exempt.
