package io.epochstream.gateway.http.attempt;

import io.epochstream.gateway.http.connection.HttpExchange;
import io.epochstream.gateway.http.format.JsonOutput;
import io.epochstream.protocol.Response;
import io.epochstream.runtime.Cancellable;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Sends the results of a batch as lines of JSON, in the order in which they become ready. It starts
 * only if some results lag behind the others, so that a prompt batch takes one write. It has one
 * part in flight, so a client that does not read holds no encoded results.
 */
final class BatchResultStream {
  static final String CONTENT_TYPE = "application/x-ndjson";

  /** How long a result waits for the others. */
  private static final long FLUSH_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** The unsent results hold memory of the output budget, from which they cannot be evicted. */
  private static final long WRITE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final int MAX_PART_BYTES = 16 << 10;

  private enum State {
    IDLE,
    /** {@link #timer} starts the next write. */
    COLLECTING,
    /** {@link #timer} closes the connection unless the write completes. */
    WRITING
  }

  private final HttpExchange exchange;
  private final List<Response> results;
  private final BitSet readyIndexes = new BitSet();
  private final BitSet sentIndexes = new BitSet();
  private State state = State.IDLE;
  private Cancellable timer = () -> {};

  /** The owner of {@code results} sets an element before it calls {@link #markReady}. */
  BatchResultStream(HttpExchange exchange, List<Response> results) {
    this.exchange = exchange;
    this.results = results;
    exchange.cancelOnFinish(() -> timer.cancel());
  }

  boolean hasStarted() {
    return !sentIndexes.isEmpty();
  }

  void markReady(int index) {
    readyIndexes.set(index);
    if (state == State.IDLE) {
      state = State.COLLECTING;
      timer =
          exchange
              .getLoop()
              .schedule(FLUSH_DELAY_NANOS, () -> exchange.runHandler(this::writePart));
    }
  }

  /** Sends all remaining results with their current values, and ends the response. */
  void finish() {
    readyIndexes.set(0, results.size());
    if (state != State.WRITING) {
      writePart();
    }
  }

  private void writePart() {
    timer.cancel();
    readyIndexes.andNot(sentIndexes);
    if (readyIndexes.isEmpty()) {
      state = State.IDLE;
      if (sentIndexes.cardinality() == results.size()) {
        exchange.markFinished();
        exchange.endStreamingResponse();
      }
      return;
    }
    if (!hasStarted()) {
      exchange
          .getResponseHeaders()
          .set(HttpHeaderNames.CONTENT_TYPE, CONTENT_TYPE)
          .set("X-Accel-Buffering", "no");
      exchange.setAbortHandler(refusal -> exchange.getChannel().close());
      boolean unused = exchange.beginStreamingResponse();
    }
    JsonOutput output = new JsonOutput(256);
    for (int index = readyIndexes.nextSetBit(0);
        index >= 0 && output.getSize() < MAX_PART_BYTES;
        index = readyIndexes.nextSetBit(index + 1)) {
      exchange.recordResponse(results.get(index));
      AttemptReplies.writeResultLine(output, index, results.get(index));
      sentIndexes.set(index);
    }
    state = State.WRITING;
    timer = exchange.getLoop().schedule(WRITE_TIMEOUT_NANOS, () -> exchange.getChannel().close());
    exchange
        .getContext()
        .writeAndFlush(new DefaultHttpContent(Unpooled.wrappedBuffer(output.toByteArray())))
        .addListener(
            written -> exchange.getLoop().execute(() -> exchange.runHandler(this::writePart)));
  }
}
