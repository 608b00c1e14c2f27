package io.epochstream.replication;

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
    CatchUpThrottle throttle = new CatchUpThrottle(loop, /* bytesPerSecond= */ 1000);
    throttle.setDeferralShareSource(() -> deferralShare);
    for (int i = 0; i < 100; i++) {
      throttle.submit(1000, () -> sentCount++);
    }

    loop.advanceClocks(TimeUnit.MILLISECONDS.toNanos(12_500));
    loop.queueDueTimers();
    loop.runTasks(100);

    assertThat(sentCount).isEqualTo(expectedCount);
  }
}
