package io.epochstream.gateway.http.sse;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.gateway.http.ScriptedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReaderAdmissionTest {
  private final ScriptedCluster loop = new ScriptedCluster();
  private final List<Integer> startedIndexes = new ArrayList<>();
  private double deferralShare;
  private final ReaderAdmission admission = new ReaderAdmission(loop, () -> deferralShare, 1000);

  @Test
  void noReaderWaitsWithoutPressure() {
    connectReaders(10_000);

    assertThat(startedIndexes).hasSize(10_000);
  }

  @ParameterizedTest
  @CsvSource({"1, 5, 1000", "1, 25, 1000", "0.5, 5, 2000"})
  void rateFallsToTheMinimumEvenIfTicksAreLate(double share, int tickMs, int expectedCount) {
    deferralShare = share;
    connectReaders(10_000);
    for (int elapsedMs = 0; elapsedMs < 1000; elapsedMs += tickMs) {
      loop.advanceTime(Duration.ofMillis(tickMs));
    }

    assertThat(startedIndexes).hasSize(expectedCount + 1).isSorted();
  }

  @Test
  void cancelledReaderDoesNotStartAndLaterOnesQueueBehindTheBacklog() {
    deferralShare = 1;
    connectReaders(2);
    admission.queueStart(() -> startedIndexes.add(-1)).cancel();
    deferralShare = 0;

    assertThat(admission.tryAdmitReader()).isFalse();
    loop.advanceTime(Duration.ofMillis(5));
    assertThat(startedIndexes).containsExactly(0, 1);
    assertThat(admission.tryAdmitReader()).isTrue();
  }

  private void connectReaders(int count) {
    IntStream.range(0, count)
        .forEach(
            index -> {
              if (admission.tryAdmitReader()) {
                startedIndexes.add(index);
              } else {
                admission.queueStart(() -> startedIndexes.add(index));
              }
            });
  }
}
