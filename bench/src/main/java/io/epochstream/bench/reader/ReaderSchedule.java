package io.epochstream.bench.reader;

import static java.util.Objects.requireNonNull;

import io.epochstream.bench.measure.Timeline;
import io.epochstream.bench.workload.ReaderGroup;
import io.epochstream.bench.workload.TimedEvent;
import io.epochstream.runtime.Cancellable;
import io.epochstream.testkit.engine.Workflow;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One of a group's concurrent readers: a sequence of sessions, with their disconnects.
 *
 * <p>A reader that is due to leave first waits for the deliveries that it already expects.
 * Otherwise the slowest deliveries would be the likeliest to yield no sample.
 */
final class ReaderSchedule {
  private static final long LEAVE_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long STREAM_POLL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MIN_SESSION_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final Readers readers;
  private final ReaderGroup group;
  private final StreamPicker picker;
  private final RandomGenerator random;
  private @Nullable ReaderSession session;
  private Runnable releaseStream = () -> {};
  private Cancellable timer = () -> {};
  private long sessionEndNanos;

  ReaderSchedule(Readers readers, ReaderGroup group, StreamPicker picker, RandomGenerator random) {
    this.readers = readers;
    this.group = group;
    this.picker = picker;
    this.random = random;
  }

  void startAt(long nanos) {
    setTimer(nanos, () -> startSession(nanos));
  }

  /** Applies a {@code reader_disconnect} event that starts at {@code nanos}. */
  void applyDisconnectEvent(TimedEvent event, long nanos) {
    if (session == null || random.nextDouble() >= event.share()) {
      return;
    }
    long returnNanos =
        nanos
            + Timeline.secondsToNanos(
                event.forSeconds() + event.spreadSeconds() * random.nextDouble());
    goOffline(returnNanos, random.nextDouble() < event.fromStartShare());
  }

  void close() {
    timer.cancel();
    closeSession();
    releaseStream.run();
    releaseStream = () -> {};
  }

  private void startSession(long nanos) {
    StreamPicker.Choice choice = picker.pickStream(random);
    if (choice == null) {
      startAt(nanos + STREAM_POLL_NANOS);
      return;
    }
    releaseStream = choice.release();
    sessionEndNanos =
        nanos
            + Math.max(
                MIN_SESSION_NANOS, Timeline.secondsToNanos(group.sessionSeconds().sample(random)));
    openSession(choice.workflow(), random.nextDouble() < group.fromStartShare());
    goOnline(nanos);
  }

  private void openSession(Workflow workflow, boolean fromStart) {
    closeSession();
    session = new ReaderSession(readers, group, workflow, fromStart, this::onStreamEnded);
    readers.addSession(session);
  }

  private void closeSession() {
    if (session != null) {
      session.close();
      readers.removeSession(session);
      session = null;
    }
  }

  private void onStreamEnded() {
    close();
    startAt(
        group.target().equals(ReaderGroup.CLOSED_TARGET)
            ? Math.max(getNowNanos(), sessionEndNanos)
            : getNowNanos());
  }

  private void goOnline(long nanos) {
    requireNonNull(session).connect(nanos);
    long onlineNanos =
        Timeline.secondsToNanos(random.nextExponential() * group.reconnectMeanSeconds());
    if (group.reconnectMeanSeconds() > 0 && onlineNanos < sessionEndNanos - nanos) {
      long returnNanos =
          nanos + onlineNanos + Timeline.millisToNanos(group.reconnectDelayMs().sample(random));
      setTimer(nanos + onlineNanos, () -> goOffline(returnNanos, false));
    } else {
      setTimer(sessionEndNanos, this::replaceSession);
    }
  }

  private void goOffline(long returnNanos, boolean restartsFromStart) {
    leaveWhenSampled(
        getNowNanos(),
        () -> {
          ReaderSession leaving = requireNonNull(session);
          leaving.disconnect(random.nextDouble() < group.halfOpenShare());
          if (restartsFromStart) {
            openSession(leaving.getWorkflow(), true);
          }
          long nanos = Math.max(returnNanos, getNowNanos());
          setTimer(
              nanos,
              () -> {
                if (nanos < sessionEndNanos) {
                  goOnline(nanos);
                } else {
                  replaceSession();
                }
              });
        });
  }

  private void replaceSession() {
    leaveWhenSampled(
        getNowNanos(),
        () -> {
          close();
          startSession(getNowNanos());
        });
  }

  private void leaveWhenSampled(long dueNanos, Runnable leave) {
    requireNonNull(session).getLatencies().stopSampling(getNowNanos());
    if (session.hasOpenSamples() && getNowNanos() - dueNanos < readers.getDeliveryTimeoutNanos()) {
      setTimer(getNowNanos() + LEAVE_POLL_NANOS, () -> leaveWhenSampled(dueNanos, leave));
    } else {
      leave.run();
    }
  }

  private void setTimer(long nanos, Runnable task) {
    timer.cancel();
    timer = readers.getContext().scheduleAt(nanos, task);
  }

  private long getNowNanos() {
    return readers.getContext().loop().nanoTime();
  }
}
