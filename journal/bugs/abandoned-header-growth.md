# Headers that fill the history

An independent model-run test of the TypeScript plugin found that Temporal terminated a workflow for its history size after about 2,300
abandoned activities. Each header had one range for each non-consecutive one, so the history grew quadratically. Java had the same fault.

Above 16 such ranges, a header of version 4 has one range that covers them all, and the activity's worker selects from it by the history.
A wider range in version 3 was rejected: it would keep an activity writable that was canceled with `TRY_CANCEL`. The history tells that one
from an abandoned one by its ActivityTaskCancelRequested event.

In such a run, each activity that writes reads one page of history, and each worker reads the whole history once. Workers of release 0.2.0 refuse
version 4. Replay does not compare headers, so running workflows continue.

`AbandonedActivitiesTest` and `temporal-activities.test.js` bound the header's size, and check that an abandoned activity stays writable.
