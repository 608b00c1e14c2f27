package io.epochstream.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeapSizePolicyTest {
  private static final long MIB = 1 << 20;

  private final HeapSizePolicy policy = new HeapSizePolicy(1024 * MIB, 32_768 * MIB);

  @ParameterizedTest
  @CsvSource({
    "1024, 32768, 0, 200, 228",
    "1024, 32768, 50, 10, 850",
    "1024, 32768, 50, 200, 1100",
    "1024, 32768, 50, 5000, 3100",
    "1024, 32768, 1000, 200, 4096",
    "1024, 2048, 1000, 200, 1536",
    "1, 32768, 1000, 200, 1024",
    "32, 128, 1000, 200, 96"
  })
  void limitFollowsAllocationAndCollectionCostWithinBounds(
      long streamMemoryMib,
      long maxHeapMib,
      long mibPerSecond,
      long collectionMs,
      long expectedMib) {
    var sizedPolicy = new HeapSizePolicy(streamMemoryMib * MIB, maxHeapMib * MIB);
    sizedPolicy.recordCollection(100 * MIB, collectionMs);
    for (int second = 0; second < 60; second++) {
      sizedPolicy.recordAllocationRate(mibPerSecond * MIB);
    }

    assertThat(sizedPolicy.getLimitBytes()).isEqualTo(expectedMib * MIB);
  }

  @Test
  void burstIsCollectedAndItsHeadroomReleased() {
    assertThat(countBurstEnds(500, 30)).isZero();
    assertThat(countBurstEnds(0, 70)).isEqualTo(2);
    assertThat(policy.getLimitBytes()).isEqualTo(128 * MIB);
    assertThat(countBurstEnds(0, 3600)).isZero();
  }

  @Test
  void periodicAllocationIsNoBurst() {
    for (int period = 0; period < 100; period++) {
      assertThat(countBurstEnds(100, 1) + countBurstEnds(1, 9)).isZero();
    }
  }

  private int countBurstEnds(long mibPerSecond, int seconds) {
    int count = 0;
    for (int second = 0; second < seconds; second++) {
      policy.recordAllocationRate(mibPerSecond * MIB);
      count += policy.pollBurstEnd() ? 1 : 0;
    }
    return count;
  }
}
