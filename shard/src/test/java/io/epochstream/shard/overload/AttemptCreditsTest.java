package io.epochstream.shard.overload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Drives the credits with a model of a queue that serves 10 attempts per millisecond. */
class AttemptCreditsTest {
  private static final int CAPACITY_PER_MS = 10;

  /** An attempt's load arrives evenly over this time. */
  private static final int ATTEMPT_DURATION_MS = 500;

  private final AttemptCredits credits = new AttemptCredits(0);
  private final int[] startCounts = new int[ATTEMPT_DURATION_MS];
  private final TreeMap<Integer, Integer> finishCounts = new TreeMap<>();
  private int nowMs;
  private double delayMs;
  private double maxDelayMs;

  @Test
  void refusesNothingAfterAShortPause() {
    offerLoad(5, 2000);
    delayMs = 200;
    assertThat(offerLoad(5, 2000)).isEqualTo(5 * 2000);
  }

  @Test
  void boundsTheDelayUnderOverloadAndThenLiftsTheLimit() {
    assertThat(offerLoad(2 * CAPACITY_PER_MS, 5000)).isLessThan(CAPACITY_PER_MS * 6000);
    assertThat(maxDelayMs).isLessThan(1500);

    offerLoad(2 * CAPACITY_PER_MS, 5000);
    assertThat(offerLoad(2 * CAPACITY_PER_MS, 20_000)).isGreaterThan(CAPACITY_PER_MS * 18_000);
    assertThat(maxDelayMs).isLessThan(500);

    offerLoad(8, 3000);
    assertThat(offerLoad(8, 2000)).isEqualTo(8 * 2000);
  }

  @Test
  void burstIsAdmittedOnceCongestionOfAnotherCauseHasEnded() {
    offerLoad(2, 2000);
    delayMs = 1200;
    assertThat(offerLoad(2, 1600)).isLessThan(2 * 1600);

    assertThat(offerLoad(8, 2000)).isEqualTo(8 * 2000);
  }

  @Test
  void pausesDoNotLowerALimit() {
    offerLoad(2 * CAPACITY_PER_MS, 10_000);
    for (int pause = 0; pause < 10; pause++) {
      nowMs += 700;
      delayMs = 80;
      offerLoad(6, 500);
    }
    assertThat(offerLoad(6, 500)).isEqualTo(6 * 500);
  }

  /** Returns the number of admitted attempts. */
  private int offerLoad(int attemptsPerMs, int durationMs) {
    int totalCount = 0;
    maxDelayMs = 0;
    for (int endMs = nowMs + durationMs; nowMs < endMs; nowMs++) {
      // An attempt's outcome waits in the queue too.
      finishCounts.merge(
          nowMs + (int) delayMs, startCounts[nowMs % ATTEMPT_DURATION_MS], Integer::sum);
      while (!finishCounts.isEmpty() && finishCounts.firstKey() <= nowMs) {
        for (int count = finishCounts.pollFirstEntry().getValue(); count > 0; count--) {
          credits.onAttemptFinished();
        }
      }
      int admittedCount = 0;
      for (int i = 0; i < attemptsPerMs; i++) {
        admittedCount += credits.tryAcquireCredit(delayMs > 50, nowMs * 1_000_000L) ? 1 : 0;
      }
      totalCount += admittedCount;
      startCounts[nowMs % ATTEMPT_DURATION_MS] = admittedCount;
      double utilization = Arrays.stream(startCounts).average().orElseThrow() / CAPACITY_PER_MS;
      delayMs = Math.max(0, delayMs + utilization - 1);
      maxDelayMs = Math.max(maxDelayMs, delayMs);
    }
    return totalCount;
  }
}
