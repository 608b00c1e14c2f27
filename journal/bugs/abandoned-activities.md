# Writes after many abandoned activities

An independent model-run test of the Java plugin found that a run could no longer write after it had canceled about 4,096 activities
with the type `ABANDON`, although none was pending. The TypeScript plugin failed in the same way.

## Cause

The SDKs do not report the end of an abandoned activity, so each one stayed in the run's concurrent tasks until `open` got
`LIMIT_EXCEEDED`. In TypeScript, so did one that was canceled before its command was sent.

## Fix

Before an `open` with over 2,048 concurrent tasks, the worker keeps only the activities that the history shows as scheduled and not closed.
The header is unchanged, so runs that are already blocked continue. A producer for each such activity was rejected, because it would
lose their order and leave those runs blocked.

A worker reads such a run's history once, and then one page for each attempt that writes. Other runs cost nothing. [abandoned-header-growth](abandoned-header-growth.md) bounds the header.

`AbandonedActivitiesTest` and `temporal-activities.test.js` also check that a pending abandoned activity stays writable.
