# A Python attempt committed without a canceled batch

An independent model-run test found it on real processes.

**Symptom.** A shared token refresh or a shutdown handler canceled the writer's send task. `flush`, `prepare` and `commit` succeeded, and a record was missing.

**Cause.** The task took its batch from the queue, and recorded only an `Exception` as a failure. The next batch reused the sequences, and `prepare` sent the acknowledged count, so the node saw no gap.

**Fix.** `flush` returns only if every earlier record is acknowledged, whatever ended the task, and `prepare` sends the appended count. A canceled task stays in place, so nothing later is sent. The same check makes `flush` fail after an abort that discarded records, as in Java.

**Rejected.** Sending the batch again. A token function that awaits a canceled task raises each time, so the writer would spin, and the canceled copy can still be in flight. TypeScript and Java have no cancelable sender.

**Tests.** `test_writer.py`: `test_canceled_send_loses_no_record_silently`, with a task that has and has not started.
