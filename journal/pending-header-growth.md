# Headers beside many pending activities

An independent model-run test of the TypeScript plugin scheduled 1,000 activities in one task, beside 600 pending ones that were not consecutive.
Temporal terminated the workflow with `GrpcMessageTooLarge`, as it does with release 0.2.0.

Each header lists one range for each group of consecutive pending activities, about 4.5 KB here, so the task's completion exceeds 4 MiB.
[Version 4](abandoned-header-growth.md) bounds only the ranges of abandoned activities.

The bug is open, and no fix was tried. One range could cover the pending activities too, but the worker would then need their state at the
Scheduled event, because a later `TRY_CANCEL` must not exclude one. `AbandonedActivitiesTest` has an expected failure for the size of the Java header.
