package io.epochstream.gateway.session;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MergeWindowTest {
  private static final long INTERVAL_NANOS = 100_000_000;

  private final MergeWindow window = new MergeWindow();

  @Test
  void staysClosedAtAModerateRateEvenIfResponsesAreSlow() {
    assertThat(runLoad(30_000, 1, 1000, 100)).isZero();
  }

  @Test
  void staysClosedForAFewLargeAppends() {
    assertThat(runLoad(1_000_000, 1000, 50, 100)).isZero();
  }

  @Test
  void growsWithTheRecordRateHoweverTheRecordsAreMerged() {
    assertThat(runLoad(140_000, 1, 5, 100)).isBetween(99, 100);
    assertThat(runLoad(140_000, 4, 5, 100)).isBetween(99, 100);
    assertThat(runLoad(320_000, 8, 5, 100)).isEqualTo(200);
  }

  @Test
  void opensFullyOnAnOverloadedNodeAndClosesWithinASecondAfterwards() {
    assertThat(runLoad(60_000, 1, 300, 10)).isEqualTo(200);
    assertThat(runLoad(60_000, 1, 5, 10)).isZero();
  }

  /** Returns the window after {@code intervalCount} updates. */
  private int runLoad(
      int recordsPerSecond, int recordsPerAppend, int responseMs, int intervalCount) {
    int windowMs = 0;
    for (int interval = 0; interval < intervalCount; interval++) {
      for (int i = 0; i < recordsPerSecond / 10 / recordsPerAppend; i++) {
        window.countAppend(recordsPerAppend);
      }
      windowMs = window.updateWindowMs(INTERVAL_NANOS, 1, responseMs);
    }
    return windowMs;
  }
}
