package io.epochstream.gateway.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.protocol.wire.WireProtocol;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class DeferredCommandsTest {
  @Test
  void windowIsExactAndOlderIdsCountAsDeferred() {
    SplittableRandom random = new SplittableRandom(1);
    DeferredCommands deferred = new DeferredCommands();
    TreeSet<Long> expected = new TreeSet<>();
    long baseId = 0;
    for (int round = 0; round < 5_000; round++) {
      baseId += random.nextInt(round % 100 == 0 ? 40_000 : 100);
      long id = Math.max(0, baseId - random.nextInt(200));
      deferred.addId(id);
      expected.add(id);

      assertThat(deferred.containsId(id)).isTrue();
      for (int probe = 0; probe < 50; probe++) {
        long otherId = Math.max(0, baseId + 100 - random.nextInt(20_000));
        assertThat(deferred.containsId(otherId))
            .isEqualTo(
                expected.contains(otherId)
                    || otherId <= expected.last() - WireProtocol.WINDOW_REQUESTS);
      }
    }
    assertThat(deferred.containsId(WireProtocol.NO_PREDECESSOR)).isFalse();
  }

  @Test
  void extremeIdsDoNotThrow() {
    DeferredCommands deferred = new DeferredCommands();

    deferred.addId(Long.MIN_VALUE);
    deferred.addId(Long.MAX_VALUE);

    assertThat(deferred.containsId(Long.MAX_VALUE)).isTrue();
  }
}
