package io.epochstream.server.usage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class BackgroundThreadGovernorTest {
  @Test
  void parsesAThreadWhoseNameHasSpacesAndParentheses() {
    String stat = "42 (C2 (x) y) R 1 1 1 0 -1 4194368 5 0 0 0 7 2" + " 0".repeat(25) + " 5 0 0 0\n";
    assertThat(ThreadSample.parse(stat))
        .isEqualTo(new ThreadSample(42, "C2 (x) y", true, 90, true));
  }

  @Test
  void threadsStarveOnlyIfTheyStayRunnableWithoutCpu() {
    assertThat(BackgroundThreadGovernor.isStarved(createSample(true, 100), createSample(true, 110)))
        .isTrue();
    assertThat(BackgroundThreadGovernor.isStarved(createSample(true, 100), createSample(true, 150)))
        .isFalse();
    assertThat(
            BackgroundThreadGovernor.isStarved(createSample(false, 100), createSample(true, 100)))
        .isFalse();
    assertThat(
            BackgroundThreadGovernor.isStarved(createSample(true, 100), createSample(false, 110)))
        .isFalse();
  }

  private static List<ThreadSample> createSample(boolean runnable, long cpuMs) {
    return List.of(new ThreadSample(1, "store-write", runnable, cpuMs, true));
  }
}
