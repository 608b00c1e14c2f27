package io.epochstream.gateway.http.attempt;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.gateway.http.ScriptedCluster;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.ContentKind;
import io.epochstream.protocol.Epoch;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ContentKindCacheTest {
  private final ScriptedCluster cluster = new ScriptedCluster();
  private final ContentKindCache cache = new ContentKindCache(cluster, cluster);

  @Test
  void entryExpiresTwoSecondsAfterItsLastRenewal() {
    cache.putKind(createAttempt(0), ContentKind.TEXT);
    cluster.advanceTime(Duration.ofMillis(1500));
    cache.findEntry(createAttempt(0)).renewLifetime();
    cluster.advanceTime(Duration.ofMillis(1999));
    assertThat(cache.findEntry(createAttempt(0)).getKind()).isEqualTo(ContentKind.TEXT);

    cluster.advanceTime(Duration.ofMillis(1));
    assertThat(cache.findEntry(createAttempt(0))).isNull();
  }

  @Test
  void fullCacheEvictsTheLeastRecentlyUsedEntry() {
    for (int index = 0; index < ContentKindCache.MAX_ENTRY_COUNT; index++) {
      cache.putKind(createAttempt(index), ContentKind.JSON);
    }
    assertThat(cache.findEntry(createAttempt(0))).isNotNull();

    cache.putKind(createAttempt(-1), ContentKind.JSON);
    assertThat(cache.findEntry(createAttempt(0))).isNotNull();
    assertThat(cache.findEntry(createAttempt(1))).isNull();
    assertThat(cache.findEntry(createAttempt(2))).isNotNull();
  }

  @Test
  void longNamesFillTheCacheSooner() {
    List<AttemptId> attempts =
        IntStream.range(0, 2000)
            .mapToObj(
                index ->
                    new AttemptId("s".repeat(1024), "p".repeat(1024), new Epoch(0, index, 1), "w"))
            .toList();
    attempts.forEach(attempt -> cache.putKind(attempt, ContentKind.JSON));
    assertThat(cache.findEntry(attempts.get(0))).isNull();
    assertThat(cache.findEntry(attempts.get(1500))).isNotNull();
  }

  private static AttemptId createAttempt(int index) {
    return new AttemptId("s" + index, AttemptId.DEFAULT_PRODUCER, new Epoch(0, 1, 1), "w");
  }
}
