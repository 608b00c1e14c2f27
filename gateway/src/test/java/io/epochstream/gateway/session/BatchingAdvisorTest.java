package io.epochstream.gateway.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.protocol.wire.BatchingAdvice;
import io.epochstream.runtime.CpuPressure;
import io.epochstream.testsupport.ManualLoop;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BatchingAdvisorTest {
  private static final int WINDOWS_PER_SECOND = 10;

  @Test
  void saturationDelaysAppendsButNoOutcome() {
    ManualLoop loop = new ManualLoop();
    var pressure = new CpuPressure(0);
    pressure.monitorLoop(loop);
    var advisor = new BatchingAdvisor(pressure, 0);
    for (int window = 0; window < 2 * WINDOWS_PER_SECOND; window++) {
      loop.simulateLoad(TimeUnit.SECONDS.toNanos(1) / WINDOWS_PER_SECOND, 1);
      advisor.updateAdvice(loop.nanoTime());
    }

    assertThat(advisor.getAdvice()).isEqualTo(new BatchingAdvice(150, 0, 200));
    assertThat(advisor.getBaseAdvice()).isEqualTo(BatchingAdvice.NONE);
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "0.4, 13", "1, 33"})
  void lingerFollowsTheDelayShare(double delayShare, int expectedLingerMs) {
    var advisor = new BatchingAdvisor(new CpuPressure(0), 0);
    advisor.setDelayShareSource(() -> delayShare);

    advisor.updateAdvice(TimeUnit.SECONDS.toNanos(1));

    assertThat(advisor.getAdvice().lingerMs()).isEqualTo(expectedLingerMs);
  }
}
