package io.epochstream.gateway.flush;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.LONG;

import io.epochstream.testsupport.ManualLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FlushSchedulerTest {
  private static final long WRITE_NANOS = 15_000;

  private final ManualLoop loop =
      new ManualLoop() {
        @Override
        public void executeAheadOfBacklog(Runnable task) {
          tasks.addFirst(task);
        }
      };
  private final FlushScheduler scheduler = new FlushScheduler(loop);

  @Test
  void commitThatArrivesDuringABacklogWaitsForOneTimeSlice() {
    List<Target> backlog = queueTargets(2000, FlushPriority.ACKNOWLEDGEMENT);
    Target commit = new Target();
    loop.schedule(5_000_000, () -> scheduler.scheduleFlush(commit, FlushPriority.URGENT));
    loop.runAllTimers();

    assertThat(commit.flushNanos).singleElement(LONG).isBetween(5_000_000L, 6_000_000L);
    assertThat(backlog).allMatch(target -> target.flushNanos.size() == 1);
  }

  @Test
  void commitDoesNotWaitForABacklogOfTasks() {
    for (int i = 0; i < 100; i++) {
      loop.execute(() -> loop.advanceClocks(1_000_000));
    }
    Target commit = queueTargets(1, FlushPriority.URGENT).get(0);
    loop.runAllTimers();

    assertThat(commit.flushNanos).containsExactly(0L);
  }

  @Test
  void slowPollsLeaveTheWritesAThirdOfTheLoop() {
    List<Target> backlog = queueTargets(2000, FlushPriority.ACKNOWLEDGEMENT);
    simulateSlowPolls(100);
    loop.runAllTimers();

    assertThat(backlog.get(1999).flushNanos).singleElement(LONG).isLessThan(4 * 2000 * WRITE_NANOS);
  }

  private void simulateSlowPolls(int count) {
    if (count > 0) {
      loop.executeAfterPoll(
          () -> {
            loop.advanceClocks(10_000_000);
            simulateSlowPolls(count - 1);
          });
    }
  }

  @Test
  void urgentWritesDoNotStarveTheOthers() {
    List<Target> urgent = queueTargets(2000, FlushPriority.URGENT);
    Target bulk = queueTargets(1, FlushPriority.BULK).get(0);
    loop.runAllTimers();

    assertThat(bulk.flushNanos.get(0)).isLessThan(urgent.get(500).flushNanos.get(0));
  }

  @Test
  void higherPriorityReplacesTheDelayAndTheQueuedWrite() {
    Target target = new Target();
    scheduler.scheduleFlushAt(target, FlushPriority.PROVISIONAL, 20_000_000);
    scheduler.scheduleFlush(target, FlushPriority.BULK);
    scheduler.scheduleFlush(target, FlushPriority.URGENT);
    loop.runAllTimers();

    assertThat(target.flushNanos).containsExactly(0L);
  }

  @Test
  void deadlineChangesAfterItsTimerHasStarted() {
    Target target = new Target();
    scheduler.scheduleFlushAt(target, FlushPriority.PROVISIONAL, 20_000_000);
    loop.runUntilIdle();
    scheduler.scheduleFlushAt(target, FlushPriority.PROVISIONAL, 10_000_000);
    loop.runAllTimers();

    assertThat(target.flushNanos).containsExactly(10_000_000L);
  }

  @Test
  void earliestDeadlineApplies() {
    Target target = new Target();
    for (long deadlineNanos : List.of(20_000_000L, 10_000_000L, 30_000_000L)) {
      scheduler.scheduleFlushAt(target, FlushPriority.PROVISIONAL, deadlineNanos);
    }
    loop.runAllTimers();

    assertThat(target.flushNanos).containsExactly(10_000_000L);
  }

  private List<Target> queueTargets(int count, FlushPriority priority) {
    List<Target> targets = Stream.generate(Target::new).limit(count).toList();
    targets.forEach(target -> scheduler.scheduleFlush(target, priority));
    return targets;
  }

  private final class Target extends FlushTarget {
    final List<Long> flushNanos = new ArrayList<>();

    @Override
    protected void flushOutput(long nowNanos) {
      flushNanos.add(loop.nanoTime());
      loop.advanceClocks(WRITE_NANOS);
    }
  }
}
