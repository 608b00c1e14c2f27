# `dev` ignored its object store after an earlier one was deleted

An independent model-run test restored a `dev` cluster with tiering, and deleted `objects` once `backup verify` accepted `objects-2`. The next start
created an empty `objects`, and reads of offloaded records got 503.

**Cause.** `EmbeddedObjectStore` counted the directories from 1, and stopped at the first missing one.

**Fix.** It lists the directories, and sorts them by number.

**Test.** `EmbeddedObjectStoreTest.keepsItsStoreAfterAnEarlierOneIsDeleted`.
