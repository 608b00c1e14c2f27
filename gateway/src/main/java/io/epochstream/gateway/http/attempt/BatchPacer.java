package io.epochstream.gateway.http.attempt;

import static java.util.Objects.requireNonNull;

import io.epochstream.gateway.http.connection.HttpExchange;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Response;
import io.epochstream.runtime.EventLoop;
import io.epochstream.runtime.netty.ReceiveBudget;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the time per poll in which one loop starts large batches. A poll reads all ready sockets,
 * so their batches would otherwise delay timers without a bound.
 *
 * <p>A late start is safe because each operation has an epoch, and a connection starts no request
 * before it has answered the previous one.
 */
public final class BatchPacer {
  private static final long MAX_NANOS_PER_POLL = TimeUnit.MILLISECONDS.toNanos(20);

  /** Below the request timeout, so that a batch from a full queue has time for its results. */
  private static final long QUEUE_TIMEOUT_SECONDS = 4;

  private static final Response.Refused QUEUE_TIMEOUT_REFUSAL =
      new Response.Refused(
          ErrorCode.OVERLOADED,
          "the batch did not start within " + QUEUE_TIMEOUT_SECONDS + " s; no operation has run");

  private final EventLoop loop;

  /** In arrival order, with at most one entry per connection. */
  private final Map<HttpExchange, Runnable> queuedHandlers = new LinkedHashMap<>();

  private long usedNanos;
  private boolean resumeScheduled;

  public BatchPacer(EventLoop loop) {
    this.loop = loop;
  }

  /** Runs {@code handler} now or after a later poll, unless {@code exchange} ends first. */
  void submitBatch(HttpExchange exchange, Runnable handler) {
    if (exchange.getRequest().getBodySize() <= ReceiveBudget.UNRESERVED_BYTES) {
      handler.run();
    } else if (queuedHandlers.isEmpty() && usedNanos < MAX_NANOS_PER_POLL) {
      startBatch(exchange, handler);
    } else {
      queuedHandlers.put(exchange, handler);
      exchange.cancelOnFinish(() -> queuedHandlers.remove(exchange));
      exchange.cancelOnFinish(
          loop.schedule(
              TimeUnit.SECONDS.toNanos(QUEUE_TIMEOUT_SECONDS), () -> refuseIfQueued(exchange)));
    }
  }

  private void refuseIfQueued(HttpExchange exchange) {
    if (queuedHandlers.remove(exchange) != null) {
      exchange.runHandler(() -> exchange.abort(QUEUE_TIMEOUT_REFUSAL));
    }
  }

  private void startBatch(HttpExchange exchange, Runnable handler) {
    if (!resumeScheduled) {
      resumeScheduled = true;
      loop.executeAfterPoll(this::startQueuedBatches);
    }
    long startNanos = loop.nanoTime();
    exchange.runHandler(handler);
    usedNanos += loop.nanoTime() - startNanos;
  }

  private void startQueuedBatches() {
    resumeScheduled = false;
    usedNanos = 0;
    while (!queuedHandlers.isEmpty() && usedNanos < MAX_NANOS_PER_POLL) {
      HttpExchange exchange = queuedHandlers.keySet().iterator().next();
      startBatch(exchange, requireNonNull(queuedHandlers.remove(exchange)));
    }
  }
}
