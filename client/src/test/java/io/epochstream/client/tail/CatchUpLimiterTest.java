package io.epochstream.client.tail;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CatchUpLimiterTest {
  @Test
  void startsAQueuedReadAfterEachReleaseOrTimeout() {
    FakeStream loop = new FakeStream(1);
    CatchUpLimiter limiter = new CatchUpLimiter(loop);
    List<CatchUpLimiter.Permit> permits = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      limiter.submitRead(permits::add);
    }
    assertThat(permits).hasSize(CatchUpLimiter.MAX_RUNNING_READS);

    permits.get(0).release();
    permits.get(0).release();
    assertThat(permits).hasSize(CatchUpLimiter.MAX_RUNNING_READS + 1);

    loop.runUntilIdle();
    assertThat(permits).hasSize(100);
  }
}
