package io.epochstream.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class FifoByteCacheTest {
  private final FifoByteCache cache = new FifoByteCache(100, 1_000);

  @Test
  void evictsTheOldestEntriesButNotALaterValueOfTheirKeys() {
    for (int key = 1; key <= 100; key++) {
      cache.putValue(0, ByteBuffer.allocate(30));
      cache.putValue(key, ByteBuffer.allocate(80));
      assertThat(cache.findValue(0)).isNotNull();
    }

    assertThat(cache.findValue(1)).isNull();
    assertThat(cache.findValue(99)).isNotNull();
    assertThat(cache.getSizeBytes()).isBetween(800L, 1_100L);
    cache.setCapacityBytes(0);
    assertThat(cache.getSizeBytes()).isZero();
  }

  @Test
  void findsOnlyTheLatestValueOfAKey() {
    SplittableRandom random = new SplittableRandom(1);
    Map<Long, ByteBuffer> expectedValues = new HashMap<>();
    int hitCount = 0;
    for (int step = 0; step < 20_000; step++) {
      long key = random.nextInt(30);
      ByteBuffer value = cache.findValue(key);
      if (value != null) {
        assertThat(value).isEqualTo(expectedValues.get(key));
        hitCount++;
      }
      switch (random.nextInt(10)) {
        case 0 -> cache.setCapacityBytes(random.nextInt(3_000));
        case 1 -> {
          cache.removeValue(key);
          expectedValues.remove(key);
        }
        default -> {
          byte[] bytes = new byte[random.nextInt(100)];
          random.nextBytes(bytes);
          cache.putValue(key, ByteBuffer.wrap(bytes));
          expectedValues.put(key, ByteBuffer.wrap(bytes));
        }
      }
    }
    assertThat(hitCount).isBetween(2_000, 18_000);
  }
}
