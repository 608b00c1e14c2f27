package io.epochstream.gateway.http.connection;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.testsupport.ManualLoop;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class PauseDetectorTest {
  private final ManualLoop loop = new ManualLoop();
  private final PauseDetector detector = new PauseDetector(loop);

  @Test
  void reportsRequestsFromBeforeAPauseAndFromItsBacklog() {
    long earlyNanos = loop.nanoTime();
    runTicks(20);
    assertThat(detector.mayPredatePause(earlyNanos)).isFalse();

    loop.advanceClocks(Duration.ofSeconds(2).toNanos());
    assertThat(detector.mayPredatePause(loop.nanoTime())).as("before the late tick").isTrue();
    runTicks(2);
    assertThat(detector.mayPredatePause(loop.nanoTime())).as("after the late tick").isTrue();

    runTicks(4);
    assertThat(detector.mayPredatePause(loop.nanoTime())).isFalse();
    assertThat(detector.mayPredatePause(earlyNanos)).isTrue();
  }

  private void runTicks(int tickCount) {
    for (int i = 0; i < tickCount; i++) {
      loop.advanceTime(Duration.ofMillis(250));
    }
  }
}
