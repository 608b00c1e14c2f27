package io.epochstream.testsupport.simulation;

import com.google.common.base.Throwables;
import io.epochstream.runtime.BlockingExecutor;
import io.epochstream.runtime.EventLoop;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** One run of one program: its event loops, blocking executors and clocks. */
public final class SimulatedProcess {
  private static final long START_EPOCH_MILLIS =
      Instant.parse("2027-01-01T00:00:00Z").toEpochMilli();
  private static final int MAX_WAKE_UP_NANOS = 100_000;

  private final Scheduler scheduler;
  private final String host;
  private final long nanoTimeOrigin;
  private final List<SimulatedThread> threads = new ArrayList<>();
  private boolean alive = true;
  private boolean paused;
  private boolean diskStalled;
  private long clockOffsetMillis;
  private long cpuDelayNanos;

  /** Starts a process whose monotonic clock is {@code nanoTimeOrigin} ahead of the scheduler's. */
  public SimulatedProcess(Scheduler scheduler, String host, long nanoTimeOrigin) {
    this.scheduler = scheduler;
    this.host = host;
    this.nanoTimeOrigin = nanoTimeOrigin;
  }

  public EventLoop createLoop() {
    return new SimulatedLoop(
        this, () -> scheduler.getRandom().nextLong(1_000, MAX_WAKE_UP_NANOS + cpuDelayNanos));
  }

  /** Returns a loop with so little work that {@link #setCpuDelayNanos} does not delay it. */
  public EventLoop createIdleLoop() {
    return new SimulatedLoop(this, () -> scheduler.getRandom().nextInt(1_000, MAX_WAKE_UP_NANOS));
  }

  /** Returns an executor on which each operation takes up to {@code maxLatencyNanos}. */
  public BlockingExecutor createExecutor(EventLoop loop, int threadCount, long maxLatencyNanos) {
    List<SimulatedThread> pool = new ArrayList<>();
    for (int i = 0; i < threadCount; i++) {
      pool.add(addThread(() -> scheduler.getRandom().nextLong(maxLatencyNanos), true));
    }
    return new BlockingExecutor() {
      @Override
      public <T> void submit(Callable<T> operation, Consumer<T> callback) {
        scheduler
            .drawElement(pool)
            .execute(
                () -> {
                  try {
                    T result = operation.call();
                    loop.execute(() -> callback.accept(result));
                  } catch (Exception e) {
                    Throwables.throwIfUnchecked(e);
                    throw new IllegalStateException(e);
                  }
                });
      }
    };
  }

  /** Stops all threads permanently. Peers notice only through {@link SimulatedNetwork}. */
  public void kill() {
    alive = false;
  }

  public boolean isAlive() {
    return alive;
  }

  /** Returns whether all threads run at their normal speed. */
  public boolean isHealthy() {
    return canRun(/* usesDisk= */ true) && cpuDelayNanos == 0;
  }

  /** Suspends or resumes all threads. The clocks keep running. */
  public void setPaused(boolean paused) {
    this.paused = paused;
    threads.forEach(SimulatedThread::wakeUp);
  }

  /** Suspends or resumes the blocking executors. */
  public void setDiskStalled(boolean diskStalled) {
    this.diskStalled = diskStalled;
    threads.forEach(SimulatedThread::wakeUp);
  }

  /** Sets the longest time for which a loop waits for the CPU. */
  public void setCpuDelayNanos(long cpuDelayNanos) {
    this.cpuDelayNanos = cpuDelayNanos;
  }

  /** Sets the error of the wall clock. */
  public void setClockOffsetMillis(long clockOffsetMillis) {
    this.clockOffsetMillis = clockOffsetMillis;
  }

  long getMonotonicNanos() {
    return nanoTimeOrigin + scheduler.getNowNanos();
  }

  long getWallClockMillis() {
    return START_EPOCH_MILLIS + clockOffsetMillis + scheduler.getNowNanos() / Scheduler.MILLISECOND;
  }

  boolean isPaused() {
    return alive && paused;
  }

  public String getHost() {
    return host;
  }

  Scheduler getScheduler() {
    return scheduler;
  }

  boolean canRun(boolean usesDisk) {
    return alive && !paused && !(usesDisk && diskStalled);
  }

  SimulatedThread addThread(LongSupplier delayNanos, boolean blocking) {
    SimulatedThread thread = new SimulatedThread(this, delayNanos, blocking);
    threads.add(thread);
    return thread;
  }
}
