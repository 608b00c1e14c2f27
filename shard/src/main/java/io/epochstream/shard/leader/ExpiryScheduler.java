package io.epochstream.shard.leader;

import io.epochstream.core.StreamState;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ReservedNames;
import io.epochstream.runtime.BlockingExecutor;
import io.epochstream.shard.request.RequestContext;
import io.epochstream.shard.state.AppliedState;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

/**
 * Decides when a leader commits the deadlines of its streams.
 *
 * <p>A request that restarts a TTL may wait anywhere, and no leader can know that it exists. So the
 * end of a TTL is committed only when a request that was issued after it needs the answer, or after
 * {@link #UNOBSERVED_EXPIRY_DELAY_MS}. The stream's other deadlines wait with it, because its
 * maintenance applies all that are due.
 */
public final class ExpiryScheduler {
  public static final long UNOBSERVED_EXPIRY_DELAY_MS = 60_000;

  /** A longer interval between two ticks is a pause, in which no tail could renew its lease. */
  private static final long MAX_TICK_INTERVAL_MS = Command.RenewTtl.MAX_LEASE_MS / 2;

  /** The context of the leader's own visit to a stream, for which no client waits. */
  static final RequestContext BACKGROUND = nowNanos -> 0;

  private final AppliedState state;
  private final DeadlineScanner dueScanner;

  /** Visits the streams that {@link #dueScanner} left, once their delay has passed. */
  private final DeadlineScanner overdueScanner;

  /** The tails that an outage kept from their leader have until this shard time to return. */
  private long earliestUnobservedExpiryMs;

  private long lastTickMs;

  /** {@code maintainer} visits a stream with {@link #BACKGROUND}, and calls back afterwards. */
  ExpiryScheduler(
      AppliedState state, BlockingExecutor readExecutor, BiConsumer<String, Runnable> maintainer) {
    this.state = state;
    dueScanner = new DeadlineScanner(state, readExecutor, /* delayMs= */ 0, maintainer);
    overdueScanner =
        new DeadlineScanner(state, readExecutor, UNOBSERVED_EXPIRY_DELAY_MS, maintainer);
  }

  void start() {
    lastTickMs = state.clock.getTimeMs();
    earliestUnobservedExpiryMs = lastTickMs + Command.RenewTtl.MAX_LEASE_MS;
  }

  void runTick() {
    detectPause();
    lastTickMs = state.clock.getTimeMs();
    dueScanner.runTick();
    if (state.clock.getTimeMs() >= earliestUnobservedExpiryMs) {
      overdueScanner.runTick();
    }
  }

  /** A leader keeps its term through a pause if a majority was paused with it. */
  private void detectPause() {
    if (state.clock.getTimeMs() - lastTickMs > MAX_TICK_INTERVAL_MS) {
      start();
    }
  }

  /** Returns whether the maintenance of {@code stream} must precede a request at {@code nowMs}. */
  @SuppressWarnings("ReferenceEquality")
  boolean isMaintenanceDue(StreamState stream, RequestContext context, long nowMs) {
    long deadlineMs = stream.getNextDeadlineMs();
    if (deadlineMs > nowMs) {
      return false;
    }
    if (stream.getTtlDeadlineMs() > nowMs) {
      return true;
    }
    if (context != BACKGROUND) {
      long ageNanos = context.getAgeNanos(state.context.loop.nanoTime());
      return stream.getTtlDeadlineMs() <= nowMs - TimeUnit.NANOSECONDS.toMillis(ageNanos);
    }
    detectPause();
    // Resolvers wait for the end of each other's leases, and an early end only repeats work.
    if (stream.getName().startsWith(ReservedNames.PREFIX)
        || nowMs >= Math.max(deadlineMs + UNOBSERVED_EXPIRY_DELAY_MS, earliestUnobservedExpiryMs)) {
      return true;
    }
    overdueScanner.scheduleRescan(deadlineMs);
    return false;
  }
}
