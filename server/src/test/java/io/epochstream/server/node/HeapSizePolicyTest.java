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
    "1024, 32768, 0, 200, 484",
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
  void burstIsCollectedOnceAndItsHeadroomReleased() {
    assertThat(countFullCollections(500, 30)).isZero();
    assertThat(countFullCollections(0, 50)).isOne();
    assertThat(policy.getLimitBytes()).isEqualTo(384 * MIB);
    assertThat(countFullCollections(0, 100)).isZero();
  }

  @ParameterizedTest
  @CsvSource({"0, 50, 4", "1, 50, 15", "5, 50, 32", "5, 400, 12", "50, 50, 0"})
  void onlyALightLoadGetsPeriodicFullCollections(
      long mibPerSecond, long collectionMs, int expectedCount) {
    policy.recordCollection(0, collectionMs);

    assertThat(countFullCollections(mibPerSecond, 480)).isEqualTo(expectedCount);
  }

  private int countFullCollections(long mibPerSecond, int seconds) {
    int count = 0;
    for (int second = 0; second < seconds; second++) {
      policy.recordAllocationRate(mibPerSecond * MIB);
      count += policy.pollFullCollection() ? 1 : 0;
    }
    return count;
  }
}
