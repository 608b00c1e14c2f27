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

| TypeScript plugin, seeds 1 to 100 | Exact |
| --- | --- |
| Release 0.3.0 | 30. In 59 the execution's own stream was wrong. One child never wrote after its root's history was deleted |
| With generations | 100 |
