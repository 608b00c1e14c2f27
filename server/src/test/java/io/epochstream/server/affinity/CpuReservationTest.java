package io.epochstream.server.affinity;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class CpuReservationTest {
  @Test
  void samplingContinuesAfterFailures() {
    AtomicInteger sampleCount = new AtomicInteger();

    CpuReservation.runUntilInterrupted(
        () -> {
          if (sampleCount.incrementAndGet() < 3) {
            throw new IOException("Too many open files");
          }
          throw new InterruptedException();
        },
        /* retryMs= */ 0);

    assertThat(sampleCount).hasValue(3);
  }
}
