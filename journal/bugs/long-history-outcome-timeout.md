# A long history kept an attempt undecided, and starved the resolver

**Found by** an independent model-run test of the connectors.

**Symptom.** A worker died after the `prepare` of an activity that had been pending for 15,600 events. With a round trip of 150 ms to Temporal,
every retry failed with "the OutcomeSource did not return within 30000 ms". Release 0.2.0 completed. Separately, 40 idle activities in a run
of 9,000 events delayed other workflows' lost commits by 8 to 16 s.

**Cause.** Each query read the history back to the activity's Scheduled event, and kept nothing. The
[limit of 30 s](blocked-outcome-source.md) then interrupted every repetition. The search for the output of an ended chain had the same flaw.

**Fix.**

- Java's `OutcomeEventReader` caches every page but the newest, without payloads, for all attempts of a run. Its page size doubles from 32 to 256.
- A TypeScript query continues after its timeout. If it read 256 events or more, the next query for that attempt reads only newer ones.
- `HistoryReader.findEndWithoutOutput` resumes at the run at which it failed.

**Cost.** Up to 64 MiB of cached pages for each Java plugin and each resolver source.

**Limits.** A writer still fails if the first, uncached read takes over 30 s. Its retry continues that read only in the same process.
The forward read of a single run [also resumes](interrupted-history-read.md). `followRuns` keeps no position,
but reads a whole chain only if Temporal's list lacks its last run.

**Tests.** `LongHistoryTest`, `LongRunChainTest.searchForOutputResumesAfterEachTimeout`, `temporal-outcome-reader.test.js`.
