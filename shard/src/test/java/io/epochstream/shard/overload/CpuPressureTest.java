package io.epochstream.shard.overload;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.runtime.CpuPressure;
import io.epochstream.runtime.DeferrableWork;
import io.epochstream.testsupport.ManualLoop;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class CpuPressureTest {
  private static final long WINDOW_NANOS = 100_000_000;

  private final ManualLoop idleLoop = new ManualLoop();
  private final ManualLoop loop = new ManualLoop();
  private final CpuPressure pressure = new CpuPressure(0);

  private long taskDelayNanos;

  CpuPressureTest() {
    pressure.monitorLoop(idleLoop);
    pressure.monitorLoop(loop);
  }

  @Test
  void neitherAPauseNorAShortBurstChangesADelay() {
    loop.simulateLoad(50 * WINDOW_NANOS, 1);
    idleLoop.advanceClocks(50 * WINDOW_NANOS);
    assertThat(pressure.getDeferralShare(DeferrableWork.PROVISIONAL_EVENTS, loop.nanoTime()))
        .isZero();
    assertThat(runWindows(100, 0.85)).isZero();
    assertThat(runWindows(2, 1)).isZero();
  }

  @Test
  void saturationOfEitherLoopDelaysEventsBeforeAppends() {
    assertThat(runWindows(4, 1)).isPositive();
    assertThat(pressure.getDeferralShare(DeferrableWork.APPENDS, loop.nanoTime())).isZero();

    assertThat(runWindows(20, 1)).isOne();
    assertThat(pressure.getDeferralShare(DeferrableWork.APPENDS, loop.nanoTime())).isOne();
  }

  @Test
  void congestionDefersOnlyTheWorkThatSavesPackets() {
    pressure.setCongestionSource(() -> 1);

    assertThat(DeferrableWork.values())
        .filteredOn(work -> pressure.getDeferralShare(work, loop.nanoTime()) > 0)
        .containsExactly(DeferrableWork.PROVISIONAL_EVENTS, DeferrableWork.APPENDS);
    assertThat(pressure.isOverloaded(loop.nanoTime())).isFalse();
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
    loop.advanceTime(Duration.ZERO);
    idleLoop.advanceTime(Duration.ZERO);
    loop.simulateLoad(10 * WINDOW_NANOS, 0);
    assertThat(pressure.getDeferralShare(DeferrableWork.PROVISIONAL_EVENTS, loop.nanoTime()))
        .isZero();
  }

  @Test
  void lateTasksRaiseTheLevelFaster() {
    taskDelayNanos = 20_000_000;
    assertThat(runWindows(4, 1)).isOne();
    assertThat(pressure.isOverloaded(loop.nanoTime())).isFalse();
  }

  @Test
  void overloadRequiresThatAllOtherWorkIsDeferred() {
    taskDelayNanos = 90_000_000;
    runWindows(3, 1);
    assertThat(pressure.isOverloaded(loop.nanoTime())).isFalse();
    runWindows(1, 1);
    assertThat(pressure.isOverloaded(loop.nanoTime())).isTrue();
    taskDelayNanos = 0;
    runWindows(1, 1);
    assertThat(pressure.isOverloaded(loop.nanoTime())).isFalse();
  }

  /** Returns the event delay share after the last window. */
  private double runWindows(int count, double utilization) {
    double share = 0;
    for (int i = 0; i < count; i++) {
      loop.simulateLoad(taskDelayNanos, utilization);
      loop.advanceTime(Duration.ZERO);
      idleLoop.advanceTime(Duration.ZERO);
      idleLoop.advanceClocks(WINDOW_NANOS);
      loop.simulateLoad(WINDOW_NANOS - taskDelayNanos, utilization);
      share = pressure.getDeferralShare(DeferrableWork.PROVISIONAL_EVENTS, loop.nanoTime());
    }
    return share;
  }
}
