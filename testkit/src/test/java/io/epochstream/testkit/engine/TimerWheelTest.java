package io.epochstream.testkit.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class TimerWheelTest {
  private record Action(long timeNanos, int order) implements Runnable {
    @Override
    public void run() {}
  }

  @Test
  void removesDueActionsByTimeAndThenByInsertion() {
    SplittableRandom random = new SplittableRandom(1);
    long nowNanos = -5_000_000_000L;
    TimerWheel wheel = new TimerWheel(nowNanos);
    TreeSet<Action> expected =
        new TreeSet<>(Comparator.comparingLong(Action::timeNanos).thenComparingInt(Action::order));
    for (int order = 0; order < 50_000; order++) {
      // Delays from the past to beyond the wheel's range, rounded so that many times are equal.
      long delayNanos = random.nextLong(-100_000, 1L << random.nextInt(16, 33));
      Action action = new Action((nowNanos + delayNanos) / 100_000 * 100_000, order);
      wheel.addAction(action.timeNanos(), action);
      expected.add(action);
      nowNanos += random.nextLong(order % 10_000 == 0 ? 3_000_000_000L : 200_000);
      for (int i = random.nextInt(4); i > 0; i--) {
        long firstNanos = expected.isEmpty() ? AttemptSchedule.NEVER : expected.first().timeNanos();
        if (firstNanos > nowNanos) {
          assertThat(wheel.advanceTo(nowNanos)).isBetween(nowNanos + 1, firstNanos);
        } else {
          assertThat(wheel.advanceTo(nowNanos)).isEqualTo(firstNanos);
          assertThat(wheel.removeDueAction()).isEqualTo(expected.pollFirst());
        }
      }
    }
  }
}
