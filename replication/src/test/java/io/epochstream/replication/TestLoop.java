package io.epochstream.replication;

import io.epochstream.testsupport.simulation.Scheduler;
import io.epochstream.testsupport.simulation.SimulatedLoop;
import io.epochstream.testsupport.simulation.SimulatedProcess;

/**
 * A simulated loop without scheduling delays, whose wall clock and busy time a test sets. Each has
 * its own process, so a test can pause a node's loop while that node's watchdog runs.
 */
final class TestLoop extends SimulatedLoop {
  long wallClockOffsetMs;
  long busyNanos;
  private final Scheduler scheduler;
  private long resumeNanos;

  TestLoop(Scheduler scheduler, int nodeId) {
    super(new SimulatedProcess(scheduler, TestNetwork.getHost(nodeId), 0), () -> 0);
    this.scheduler = scheduler;
  }

  /** Pauses the loop for {@code durationNanos}, which replaces the rest of an earlier pause. */
  void pause(long durationNanos) {
    resumeNanos = nanoTime() + durationNanos;
    getProcess().setPaused(true);
    scheduler.schedule(durationNanos, () -> getProcess().setPaused(nanoTime() < resumeNanos));
  }

  @Override
  public long getBusyNanos() {
    return busyNanos;
  }

  @Override
  public long currentTimeMillis() {
    return nanoTime() / Scheduler.MILLISECOND + wallClockOffsetMs;
  }
}
