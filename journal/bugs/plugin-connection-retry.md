**Fix.** The plugin binds the stubs when its factory starts, and no longer when they are created.

**Test.** `ConnectionRetryTest`.
