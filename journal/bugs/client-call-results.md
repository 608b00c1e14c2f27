# Five calls with wrong results

**Found by** independent model-run tests of the Java client and of the stream lifecycle, as leads.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| `flush` returned although records were never sent | `abort` had emptied the queue that `flush` waits for | It throws `FencedException` | `AttemptWriterTest` |
| A reader failed after 0.55 s of an outage, instead of 5 s | It shared an older reader's subscription and timeout | It subscribes again until its own deadline | `ClientTimeoutTest` |
| An admin call on a closed client threw | `runAsync` passes on its executor's exception | The future fails | `EpochStreamClientTest` |
| A page of the last records failed with `STREAM_REPLACED`, also over HTTP, although it named no incarnation | The stream was replaced between its description and its read | It follows the replacement, as it follows a trim | `PageReadTest` |
| An HTTP close reported a final offset that a later commit exceeded | A prepared attempt may commit after the close | The response has no offset until the stream has ended | `CloseResponseTest` |
