# Headers beside many pending activities

An independent model-run test of the TypeScript plugin scheduled 1,000 activities in one task, beside 600 pending ones that were not consecutive.
Temporal terminated the workflow with `GrpcMessageTooLarge`, as it does with release 0.2.0.

Each header lists one range for each group of consecutive pending activities, about 4.5 KB here, so the task's completion exceeds 4 MiB.
[Version 4](abandoned-header-growth.md) bounds only the ranges of abandoned activities.

**Fix.** Above 128 ranges, version 5 of the header stores the differences between their endpoints, with one letter for a difference below 26.
The header above has 1.2 KB. At Temporal's default limit of 2,000 pending activities, 1,000 such ranges beside 1,000 new activities take 2 MB.

One range that the history resolves would have a constant size. But the worker would need each activity's state at the Scheduled event, and the
history does not show whether a cancellation request has resolved an activity.

**Cost.** An activity worker of release 0.2.0 refuses such a header, and the activity is retried. Headers still grow with the number of ranges, and
count toward the limits of a task and of a history.

**Test.** `AbandonedActivitiesTest` runs such a fan-out on a Temporal server. It and `temporal-header.test.js` check the same header text.
