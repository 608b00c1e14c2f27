package io.epochstream.bench.schedule;

import io.epochstream.testkit.engine.RecordSource;
import io.epochstream.testkit.engine.Workflow;
import io.epochstream.testkit.engine.WorkflowEngine;
import java.util.ArrayDeque;

/** Commits the initial records of one partition's streams, interleaved across streams. */
final class Preloader {
  private static final int MAX_RECORDS_PER_STEP = 200;
  private static final long MAX_RUNNING_BYTES = 4 << 20;

  private final WorkflowEngine engine;
  private int maxRunningStepCount;
  private final ArrayDeque<Remainder> queue = new ArrayDeque<>();
  private int runningStepCount;
  private long runningBytes;
  private long remainingRecordCount;

  /** The records that a stream still lacks. */
  record Remainder(
      Workflow workflow, int recordCount, RecordSource source, double meanRecordBytes) {}

  Preloader(WorkflowEngine engine) {
    this.engine = engine;
  }

  void addStream(Remainder remainder) {
    if (remainder.recordCount() > 0) {
      remainingRecordCount += remainder.recordCount();
      queue.add(remainder);
    }
  }

  long getRemainingRecordCount() {
    return remainingRecordCount;
  }

  void startPreload(int maxRunningStepCount) {
    this.maxRunningStepCount = maxRunningStepCount;
    startSteps();
  }

  /** Starts as many steps as the bounds allow. Each commit starts further ones. */
  private void startSteps() {
    while (!queue.isEmpty()
        && runningStepCount < maxRunningStepCount
        && runningBytes < MAX_RUNNING_BYTES) {
      Remainder next = queue.remove();
      int maxRecords =
          (int) Math.min(MAX_RECORDS_PER_STEP, 1 + MAX_RUNNING_BYTES / next.meanRecordBytes());
      int recordCount = Math.min(next.recordCount(), maxRecords);
      long bytes = (long) (recordCount * next.meanRecordBytes());
      runningStepCount++;
      runningBytes += bytes;
      engine.preload(
          next.workflow(),
          recordCount,
          next.source(),
          () -> {
            runningStepCount--;
            runningBytes -= bytes;
            remainingRecordCount -= next.recordCount();
            addStream(
                new Remainder(
                    next.workflow(),
                    next.recordCount() - recordCount,
                    next.source(),
                    next.meanRecordBytes()));
            startSteps();
          });
    }
  }
}
