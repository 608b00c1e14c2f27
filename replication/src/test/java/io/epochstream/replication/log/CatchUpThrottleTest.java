package io.epochstream.replication.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.testsupport.ManualLoop;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CatchUpThrottleTest {
  private final ManualLoop loop = new ManualLoop();
  private int sentCount;

  @ParameterizedTest
  @CsvSource({"0, 13", "0.5, 7", "1, 5"})
  void rateFallsToAThirdAsTheCpuPressureRises(double deferralShare, int expectedCount) {
    CatchUpThrottle throttle = createThrottle(0);
    throttle.setDeferralShareSource(() -> deferralShare);
    for (int i = 0; i < 100; i++) {
      throttle.submit(1000, () -> sentCount++);
    }

    assertThat(countSentTasks()).isEqualTo(expectedCount);
  }

  @ParameterizedTest
  @CsvSource({"0, 0, 51", "0.5, 0, 26", "1, 0, 13", "0, 11, 13"})
  void snapshotIsFasterWithoutLoadUnlessASyncIsSlow(
      double loadShare, long syncDelayMs, int expectedCount) {
    CatchUpThrottle throttle = createThrottle(syncDelayMs);
    throttle.setLoadShareSource(() -> loadShare);
    for (int i = 0; i < 100; i++) {
      throttle.submitPage(1000, () -> sentCount++);
    }

    assertThat(countSentTasks()).isEqualTo(expectedCount);
  }

  private CatchUpThrottle createThrottle(long syncDelayMs) {
    return new CatchUpThrottle(
        loop,
        /* bytesPerSecond= */ 1000,
        /* idleBytesPerSecond= */ 4000,
        () -> TimeUnit.MILLISECONDS.toNanos(syncDelayMs));
  }

  private int countSentTasks() {
    loop.advanceClocks(TimeUnit.MILLISECONDS.toNanos(12_500));
    loop.queueDueTimers();
    loop.runTasks(100);
    return sentCount;
  }
}
