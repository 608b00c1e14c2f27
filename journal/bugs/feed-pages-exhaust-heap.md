# Feed pages with records ended nodes

**Found by** an independent model-run test.

**Symptom.** 200 concurrent pages of 4 MiB ended a node. So did 16 pages of large records, each of 36 MB, and one page of text that JSON escapes.

**Cause.** Nothing reserved a page while it was collected. Eight reads ran regardless of their size, each complete commit was kept, and the size was that of the stored records.

**Fix.** `PageBudget` reserves entries and records, and measures them as encoded. The first commit is read alone, running reads count against the page, and a commit that does not fit waits for the next page, which starts with it. An unreadable commit holds back only its own range.

**Cost.** A page takes one more round trip. Under pressure pages are shorter or get 429: 109 of 400 concurrent ones with a heap of 512 MiB.

**Wrong guesses.** Counting the pages as unsent output would deadlock, because a page holds memory while its next read waits for that memory. The connection pool would close one consumer to admit the next. Neither was built.

**Tests.** `RetainedHeapTest`, `FeedReaderTest`.
