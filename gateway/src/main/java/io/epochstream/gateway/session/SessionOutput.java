package io.epochstream.gateway.session;

import com.google.common.collect.Lists;
import io.epochstream.gateway.flush.FlushPriority;
import io.epochstream.gateway.flush.FlushTarget;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.wire.BatchingAdvice;
import io.epochstream.protocol.wire.FrameWriter;
import io.epochstream.protocol.wire.RequestOptions;
import io.epochstream.protocol.wire.ResponseSize;
import io.epochstream.protocol.wire.ServerMessageEncoder;
import io.epochstream.runtime.Connection;
import io.epochstream.runtime.WorkingSet;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The messages that a session has yet to send, and their deadline. Owned by the I/O loop. */
final class SessionOutput extends FlushTarget {
  /** Below the interval of the pings, so that each pong has a reading. */
  private static final long CLOCK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(900);

  /** What writing and sending a message reads. */
  final WorkingSet workingSet = new WorkingSet();

  private final SessionGroup group;
  private final Connection connection;
  private final FrameWriter frames;
  private final ServerMessageEncoder encoder;
  private final long startNanos;
  private long clockSentNanos;
  private int maxDelayMs;
  private BatchingAdvice sentAdvice = BatchingAdvice.NONE;

  SessionOutput(SessionGroup group, Connection connection, FrameWriter frames) {
    this.connection = connection;
    this.group = group;
    this.startNanos = group.ioLoop.nanoTime();
    this.clockSentNanos = startNanos;
    this.frames = frames;
    this.encoder = new ServerMessageEncoder(frames);
  }

  void updateWorkingSet(ClientSession session) {
    List<Object> objects = Lists.newArrayList(this, encoder, session);
    frames.listWorkingSet(objects);
    connection.listSendWorkingSet(objects);
    workingSet.setObjects(objects.toArray());
  }

  /** Sets the longest delay that the client accepts for its requests and their responses. */
  void setMaxDelayMs(int maxDelayMs) {
    this.maxDelayMs = maxDelayMs;
  }

  boolean acceptsDelay() {
    return maxDelayMs > 0;
  }

  int getAckDelayMs() {
    return group.advisor.getAckDelayMs(maxDelayMs);
  }

  BatchingAdvice getAdvice() {
    return group.advisor.getAdvice().limitDelay(maxDelayMs);
  }

  /** Returns {@code response}, or a retryable refusal if the connection has no room for it. */
  Response admitResponse(Response response) {
    return hasCapacityFor(ResponseSize.estimateBytes(response))
        ? response
        : ResponseSize.getReplacement(response);
  }

  boolean hasCapacityFor(long messageBytes) {
    return messageBytes <= ResponseSize.MAX_SMALL_BYTES
        || group.responseBudget.acceptsLargeResponse(connection);
  }

  /** Returns the encoder, for a message that is sent after the loop's current tasks. */
  ServerMessageEncoder getUrgentEncoder() {
    return getEncoder(FlushPriority.URGENT, 0);
  }

  /** Returns the encoder, for a message that may wait {@code delayMs} to share a frame. */
  ServerMessageEncoder getEncoder(FlushPriority priority, int delayMs) {
    if (delayMs == 0) {
      group.flushScheduler.scheduleFlush(this, priority);
    } else {
      group.flushScheduler.scheduleFlushAt(
          this, priority, group.ioLoop.nanoTime() + TimeUnit.MILLISECONDS.toNanos(delayMs));
    }
    return encoder;
  }

  /** Sends a frame, so that the client gets a reading of the clock if one is due. */
  void requestClock() {
    if (isClockDue(group.ioLoop.nanoTime())) {
      group.flushScheduler.scheduleFlush(this, FlushPriority.PROVISIONAL);
    }
  }

  /** Converts a time on the connection's clock to the monotonic clock. */
  long toNanoTime(long clockMs) {
    return startNanos + TimeUnit.MILLISECONDS.toNanos(clockMs);
  }

  /**
   * Returns {@code issuedMs} on the monotonic clock, or the arrival of the input if that is
   * earlier.
   */
  long toIssueNanos(long issuedMs) {
    long arrivalNanos = group.inputClock.getEarliestArrivalNanos();
    return issuedMs == RequestOptions.NO_TIME || toNanoTime(issuedMs) - arrivalNanos > 0
        ? arrivalNanos
        : toNanoTime(issuedMs);
  }

  private boolean isClockDue(long nowNanos) {
    return nowNanos - clockSentNanos >= CLOCK_INTERVAL_NANOS;
  }

  /** Sends {@code refusal} at once, because the connection is about to close. */
  void sendReject(Response.Refused refusal) {
    encoder.writeReject(refusal);
    encoder.flush();
  }

  /** Changed advice and the clock join the frame, so that they cost no packet of their own. */
  @Override
  protected void flushOutput(long nowNanos) {
    BatchingAdvice advice = getAdvice();
    if (!advice.equals(sentAdvice)) {
      encoder.writeBatchingAdvice(advice);
    }
    sentAdvice = advice;
    if (isClockDue(nowNanos)) {
      clockSentNanos = nowNanos;
      encoder.writeClock(TimeUnit.NANOSECONDS.toMillis(nowNanos - startNanos));
    }
    encoder.flush();
  }
}
