package io.epochstream.server.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BatchingAdvisorTest {
  private static final int WINDOWS_PER_SECOND = 10;

  @ParameterizedTest
  @CsvSource({
    "1000, 1000, 0",
    "4000, 4400, 12",
    "4000, 8000, 25",
    "8000, 8800, 25",
    "20000, 22000, 30"
  })
  void lingerGrowsWithTheFramesThatItCanSave(
      int framesPerSecond, int requestsPerSecond, int expectedLingerMs) {
    var advisor = new BatchingAdvisor(0);
    for (int window = 1; window <= 2 * WINDOWS_PER_SECOND; window++) {
      for (int i = 0; i < framesPerSecond / WINDOWS_PER_SECOND; i++) {
        advisor.countFrame(false);
      }
      for (int i = 0; i < requestsPerSecond / WINDOWS_PER_SECOND; i++) {
        advisor.recordResponseTime(TimeUnit.MILLISECONDS.toNanos(2));
      }
      advisor.updateAdvice(TimeUnit.SECONDS.toNanos(window) / WINDOWS_PER_SECOND);
    }

    assertThat(advisor.getAdvice().lingerMs()).isEqualTo(expectedLingerMs);
  }
}
