package io.epochstream.server.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class AppendLingerTest {
  private final ShuffledLoop loop = new ShuffledLoop(new SplittableRandom(1), 0);
  private final AppendLinger linger = new AppendLinger(loop);

  @Test
  void reportsLoadOnlyAfterAWindowAtTheThresholdRate() {
    assertThat(linger.isLoaded()).isFalse();
    assertThat(isLoadedAfter(499, 100)).isFalse();
    assertThat(isLoadedAfter(500, 100)).isTrue();
    assertThat(isLoadedAfter(500, 1000)).isFalse();
  }

  @Test
  void runsAllCallbacksAtTheDeadlineOfTheFirst() {
    List<Integer> expiredIds = new ArrayList<>();
    linger.awaitExpiry(() -> expiredIds.add(1));
    loop.advanceTime(4);
    linger.awaitExpiry(() -> expiredIds.add(2));
    assertThat(loop.runStep()).isFalse();
    loop.advanceTime(1);
    loop.runStep();
    assertThat(expiredIds).containsExactly(1, 2);
  }

  private boolean isLoadedAfter(int appendCount, long elapsedMs) {
    for (int i = 0; i < appendCount; i++) {
      linger.countAppend();
    }
    loop.advanceTime(elapsedMs);
    return linger.isLoaded();
  }
}
