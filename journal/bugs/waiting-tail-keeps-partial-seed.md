# A tail that waited for a fork stayed at part of an attempt

An independent model-run test found it on real processes.

**Symptom.** The leader died during the seed. A reader that had subscribed before it had 11 of an attempt's 300 records, until another request completed the copy.

**Cause.** Subscribers got each page of the copy, and only a query continues an interrupted seed.

**Fix.** For subscribers, a generation is absent until its seed is complete. The seed's start sends them another snapshot of that absence, so they ask for a description, which completes the copy under any leader. Clients of 0.4.0 do the same.

**Cost.** Such a reader reads the fork's records after the copy instead of during it. A listing of streams still shows a partial `nextOffset`.

**Tests.** `GenerationTest.subscriberSeesNothingOfASeedBeforeItsEnd`.
