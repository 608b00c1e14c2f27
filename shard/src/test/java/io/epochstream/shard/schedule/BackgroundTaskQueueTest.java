package io.epochstream.shard.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.testsupport.ManualLoop;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BackgroundTaskQueueTest {
  private static final long TASK_NANOS = 100_000;

  private final ManualLoop loop = new ManualLoop();
  private int finishedCount;

  @ParameterizedTest
  @CsvSource({"3, 10", "60, 200", "5000, 250"})
  void turnGrowsWithTheLoopIterationUpToALimit(long iterationMs, int expectedCount) {
    BackgroundTaskQueue queue = new BackgroundTaskQueue(loop);
    for (int i = 0; i < 1_000; i++) {
      queue.execute(
          () -> {
            loop.advanceClocks(TASK_NANOS);
            finishedCount++;
          });
    }

    loop.advanceClocks(TimeUnit.MILLISECONDS.toNanos(iterationMs));
    loop.queueDueTimers();
    loop.runTasks(1);

    assertThat(finishedCount).isEqualTo(expectedCount);
  }
}
