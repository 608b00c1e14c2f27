# Three calls of the Java client ended wrongly

**Found by** an independent model-run test of the Java client, as leads.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| `flush` returned although records were never sent | `abort` had emptied the queue that `flush` waits for | It throws `FencedException` | `AttemptWriterTest` |
| A reader failed after 0.55 s of an outage, instead of 5 s | It shared an older reader's subscription and timeout | It subscribes again until its own deadline | `ClientTimeoutTest` |
| An admin call on a closed client threw | `runAsync` passes on its executor's exception | The future fails | `EpochStreamClientTest` |
