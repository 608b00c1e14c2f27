package io.epochstream.gateway.http.connection;

import io.epochstream.gateway.http.request.RefusalException;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Response;
import io.epochstream.runtime.EventLoop;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends the readers of one loop to other nodes while this node is isolated, starved of CPU or
 * stopping. New tails are refused at once. Established ones end gradually, so that a short
 * interruption ends none and the other nodes get no burst of connections.
 */
public final class IsolationGuard {
  static final Response.Refused ISOLATED =
      new Response.Refused(ErrorCode.UNAVAILABLE, "this node cannot reach a majority of its peers");
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** A tail of this age may still be waiting for its first read, and ends at the first poll. */
  private static final long NEW_TAIL_NANOS = TimeUnit.MILLISECONDS.toNanos(750);

  /**
   * Established tails end between 1.2 s and 2.2 s of isolation, so that they have caught up
   * elsewhere within 3 s. A shorter silence is usually a stall of the peers, during which no other
   * node could serve the readers either.
   */
  private static final long GRACE_NANOS = TimeUnit.MILLISECONDS.toNanos(1200);

  private static final long ISOLATED_END_NANOS = TimeUnit.MILLISECONDS.toNanos(2200);

  /** The tails of a starved node are already late, and other nodes are known to be healthy. */
  private static final long STARVED_END_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A starved node keeps its tails until this loop falls so far behind. */
  private static final long MIN_STARVED_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

  private static final Response.Refused STARVED =
      new Response.Refused(ErrorCode.UNAVAILABLE, "this node gets too little CPU time");
  public static final Response.Refused STOPPING =
      new Response.Refused(ErrorCode.UNAVAILABLE, "the node is shutting down");

  /** A peer whose JVM has just started accepts this many per poll without delaying its readers. */
  private static final int MIN_DRAINED_TAILS_PER_POLL = 35;

  private static final int MAX_DRAIN_POLL_COUNT = 160;

  private final EventLoop loop;
  private final Map<HttpExchange, Long> startNanosByTail = new LinkedHashMap<>();

  /** The failures of tails that wait for their turn in the gradual end. */
  private final List<Runnable> deferredFailures = new ArrayList<>();

  private BooleanSupplier isolationCheck = () -> false;
  private BooleanSupplier starvationCheck = () -> false;
  private boolean pollScheduled;
  private long lastPollNanos;
  private long unavailableNanos;
  private boolean lateWhileStarved;
  private volatile boolean draining;
  private final AtomicInteger tailCount = new AtomicInteger();

  IsolationGuard(EventLoop loop) {
    this.loop = loop;
  }

  public void setIsolationCheck(BooleanSupplier check) {
    isolationCheck = check;
  }

  public void setStarvationCheck(BooleanSupplier check) {
    starvationCheck = check;
  }

  /** Tracks {@code tail} until it finishes, or throws a {@link RefusalException}. */
  void admitTail(HttpExchange tail) {
    if (draining) {
      throw new RefusalException(STOPPING);
    }
    Response.Refused refusal = findRefusal();
    if (refusal != null) {
      throw new RefusalException(refusal);
    }
    startNanosByTail.put(tail, loop.nanoTime());
    tailCount.incrementAndGet();
    tail.cancelOnFinish(
        () -> {
          startNanosByTail.remove(tail);
          tailCount.decrementAndGet();
        });
    schedulePoll();
  }

  /**
   * Runs {@code failure}, which ends {@code tail} with {@code refusal}. The subscriptions of an
   * isolated node time out together, so their tails are left to the gradual end.
   */
  void failTail(HttpExchange tail, Response.Refused refusal, Runnable failure) {
    if (unavailableNanos > 0 && refusal.code() == ErrorCode.UNAVAILABLE) {
      deferredFailures.add(() -> tail.runHandler(failure));
    } else {
      failure.run();
    }
  }

  /** Ends all tails within 8 s, then runs {@code callback}. */
  public void drainTails(Runnable callback) {
    draining = true;
    endOldestTails(
        Math.max(MIN_DRAINED_TAILS_PER_POLL, startNanosByTail.size() / MAX_DRAIN_POLL_COUNT + 1),
        callback);
  }

  /** May be called on any thread, like {@link #isDraining}. */
  public int getTailCount() {
    return tailCount.get();
  }

  public boolean isIsolated() {
    return isolationCheck.getAsBoolean();
  }

  public boolean isDraining() {
    return draining;
  }

  private void endOldestTails(int countPerPoll, Runnable callback) {
    for (HttpExchange tail : startNanosByTail.keySet().stream().limit(countPerPoll).toList()) {
      startNanosByTail.remove(tail);
      tail.runHandler(() -> tail.abort(STOPPING));
    }
    if (startNanosByTail.isEmpty()) {
      callback.run();
    } else {
      loop.schedule(POLL_INTERVAL_NANOS, () -> endOldestTails(countPerPoll, callback));
    }
  }

  private void schedulePoll() {
    if (!pollScheduled) {
      pollScheduled = true;
      lastPollNanos = loop.nanoTime();
      loop.schedule(POLL_INTERVAL_NANOS, this::pollIsolation);
    }
  }

  private void pollIsolation() {
    pollScheduled = false;
    boolean late = loop.nanoTime() - lastPollNanos - POLL_INTERVAL_NANOS >= MIN_STARVED_DELAY_NANOS;
    lateWhileStarved = (lateWhileStarved || late) && starvationCheck.getAsBoolean();
    if (startNanosByTail.isEmpty() && !lateWhileStarved) {
      unavailableNanos = 0;
      deferredFailures.clear();
      return;
    }
    Response.Refused refusal = findRefusal();
    // A late poll must not end all tails at once, or use up the grace period.
    long elapsedNanos = Math.min(loop.nanoTime() - lastPollNanos, 5 * POLL_INTERVAL_NANOS);
    schedulePoll();
    if (refusal == null) {
      unavailableNanos = 0;
      deferredFailures.forEach(Runnable::run);
      deferredFailures.clear();
    } else {
      List<HttpExchange> tails = selectTailsToEnd(refusal.equals(STARVED), elapsedNanos);
      unavailableNanos += elapsedNanos;
      tails.forEach(tail -> tail.runHandler(() -> tail.abort(refusal)));
    }
  }

  private Response.@Nullable Refused findRefusal() {
    if (isolationCheck.getAsBoolean()) {
      return ISOLATED;
    }
    return lateWhileStarved ? STARVED : null;
  }

  private List<HttpExchange> selectTailsToEnd(boolean starved, long elapsedNanos) {
    if (unavailableNanos == 0) {
      long nowNanos = loop.nanoTime();
      return startNanosByTail.entrySet().stream()
          .filter(entry -> nowNanos - entry.getValue() < NEW_TAIL_NANOS)
          .map(Map.Entry::getKey)
          .toList();
    }
    if (!starved && unavailableNanos < GRACE_NANOS) {
      return List.of();
    }
    long remainingNanos = (starved ? STARVED_END_NANOS : ISOLATED_END_NANOS) - unavailableNanos;
    return startNanosByTail.keySet().stream()
        .limit(1 + startNanosByTail.size() * elapsedNanos / Math.max(1, remainingNanos))
        .toList();
  }
}
