package io.epochstream.shard.overload;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.testsupport.ManualLoop;
import java.util.List;
import org.junit.jupiter.api.Test;

class SaturationMonitorTest {
  private final ManualLoop loop = new ManualLoop();
  private final SaturationMonitor monitor =
      new SaturationMonitor(List.of(new ManualLoop(), loop), 0);

  @Test
  void neitherAPauseNorAShortBurstChangesADelay() {
    loop.simulateLoad(50 * SaturationMonitor.WINDOW_NANOS, 1);
    assertThat(monitor.getEventDelayShare(loop.nanoTime())).isZero();
    assertThat(runWindows(100, 0.85)).isZero();
    assertThat(runWindows(2, 1)).isZero();
  }

  @Test
  void saturationOfEitherLoopDelaysEventsBeforeAppends() {
    assertThat(runWindows(4, 1)).isPositive();
    assertThat(monitor.getAppendDelayShare(loop.nanoTime())).isZero();

    assertThat(runWindows(20, 1)).isOne();
    assertThat(monitor.getAppendDelayShare(loop.nanoTime())).isOne();
  }

  @Test
  void delaysLastUntilTheLoopsHaveHeadroom() {
    runWindows(20, 1);
    assertThat(runWindows(20, 0.92)).isOne();
    assertThat(runWindows(10, 0.8)).isZero();
  }

  @Test
  void firstEventAfterAnIdlePeriodIsNotDelayed() {
    runWindows(20, 1);
    loop.simulateLoad(10 * SaturationMonitor.WINDOW_NANOS, 0);
    assertThat(monitor.getEventDelayShare(loop.nanoTime())).isZero();
  }

  /** Returns the event delay share after the last window. */
  private double runWindows(int count, double utilization) {
    double share = 0;
    for (int i = 0; i < count; i++) {
      loop.simulateLoad(SaturationMonitor.WINDOW_NANOS, utilization);
      share = monitor.getEventDelayShare(loop.nanoTime());
    }
    return share;
  }
}
