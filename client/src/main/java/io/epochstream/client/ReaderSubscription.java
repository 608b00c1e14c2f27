package io.epochstream.client;

import static java.util.Objects.requireNonNull;

import com.google.common.math.LongMath;
import io.epochstream.client.cluster.ChannelOptions;
import io.epochstream.client.cluster.RoutingChannel;
import io.epochstream.client.tail.AttemptKey;
import io.epochstream.client.tail.HeldRecords;
import io.epochstream.client.tail.TailCursor;
import io.epochstream.client.tail.TailEvent;
import io.epochstream.client.tail.TailHub;
import io.epochstream.client.tail.TailListener;
import io.epochstream.client.tail.TailPosition;
import io.epochstream.client.tail.TailView;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Flow;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Adapts a {@link TailCursor} to a {@link Flow.Subscriber}, and replaces the cursor after a
 * retryable failure or a fork. Without demand the cursor is paused, so the queue holds only the
 * pages that it had already requested. All state is owned by the event loop.
 */
final class ReaderSubscription implements Flow.Subscription, TailListener {
  private static final Logger LOG = LoggerFactory.getLogger(ReaderSubscription.class);
  private static final long RESUME_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long START_TIMEOUT_NANOS =
      ChannelOptions.DEFAULT.subscriptionTimeout().toNanos();

  // After a pause or an outage, the token's supplier may need time to renew it.
  private static final int MAX_TOKEN_RETRIES = 10;
  private static final long TOKEN_RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final EventLoop loop;
  private final TailHub hub;

  private final TailView view;
  private final Consumer<ReaderSubscription> terminationListener;
  private final ArrayDeque<TailEvent> queuedEvents = new ArrayDeque<>();

  /** The successors that forks have led to. */
  private final Set<String> successors = new HashSet<>();

  /** Null once the subscription has terminated. */
  private Flow.@Nullable Subscriber<? super TailEvent> subscriber;

  /** The requested stream, or the last successor that a fork has led to. */
  private String stream;

  /** Whether the cursor of a successor has yet to resolve its start. */
  private boolean awaitsSuccessor;

  private @Nullable TailCursor cursor;
  private Response.@Nullable Refused failure;
  private TailPosition startPosition = TailPosition.START;
  private long startDeadlineNanos;
  private long demand;
  private int tokenRetryCount;
  private boolean started;
  private boolean caughtUp;

  ReaderSubscription(
      EventLoop loop,
      TailHub hub,
      String stream,
      TailView view,
      Consumer<ReaderSubscription> terminationListener) {
    this.loop = loop;
    this.hub = hub;
    this.stream = stream;
    this.view = view;
    this.terminationListener = terminationListener;
  }

  void start(TailPosition position, Flow.Subscriber<? super TailEvent> target) {
    subscriber = target;
    startPosition = position;
    startDeadlineNanos = loop.nanoTime() + START_TIMEOUT_NANOS;
    cursor = hub.openCursor(stream, view, position, this);
    signalSubscriber(() -> target.onSubscribe(this));
  }

  @Override
  public void request(long count) {
    loop.execute(
        () -> {
          if (count <= 0) {
            failSubscription(
                new IllegalArgumentException("the requested count must be positive: " + count));
          } else {
            demand = LongMath.saturatedAdd(demand, count);
            deliverEvents();
          }
        });
  }

  @Override
  public void cancel() {
    loop.execute(this::releaseResources);
  }

  @Override
  public void onStart(@Nullable StreamInfo info) {
    started = true;
    tokenRetryCount = 0;
    awaitsSuccessor = false;
  }

  @Override
  public void onEvent(TailEvent event) {
    if (event instanceof TailEvent.CaughtUp) {
      if (caughtUp) {
        return;
      }
      caughtUp = true;
    }
    String next =
        event instanceof TailEvent.End end && end.reason().equals(StreamInfo.REASON_SUPERSEDED)
            ? end.next()
            : null;
    if (next != null && !successors.add(next)) {
      failure =
          new Response.Refused(
              ErrorCode.STREAM_CONFLICT,
              "the successors of stream \"%s\" form a cycle".formatted(event.stream()));
    } else if (next != null) {
      stream = next;
      caughtUp = false;
      awaitsSuccessor = true;
      cursor = hub.openCursor(stream, view, TailPosition.START, this);
      queuedEvents.add(new TailEvent.Superseded(event.stream(), stream));
    } else {
      queuedEvents.add(event);
    }
    deliverEvents();
  }

  @Override
  public void onFailure(Response.Refused refusal) {
    if (!started && mayRestart(refusal)) {
      restartCursor(refusal);
      return;
    }
    boolean awaitsToken =
        refusal.code() == ErrorCode.UNAUTHENTICATED && tokenRetryCount++ < MAX_TOKEN_RETRIES;
    // A reader that never started reports the failure, which may be a wrong address.
    if (!started || !(refusal.code().isRetryable() || awaitsToken)) {
      failure = refusal;
      deliverEvents();
      return;
    }
    LOG.warn("A reader resumes after {}: {}", refusal.code(), refusal.detail());
    TailPosition position = requireNonNull(cursor).getPosition();
    Map<AttemptKey, HeldRecords> provisionalCounts = cursor.getProvisionalCounts();
    long maxDeletedIncarnation = cursor.getMaxDeletedIncarnation();
    loop.schedule(
        awaitsToken ? TOKEN_RETRY_DELAY_NANOS : RESUME_DELAY_NANOS,
        () -> {
          if (subscriber != null) {
            cursor =
                awaitsSuccessor
                    ? hub.openCursor(stream, view, TailPosition.START, this)
                    : hub.resumeCursor(
                        stream, view, position, provisionalCounts, maxDeletedIncarnation, this);
            deliverEvents();
          }
        });
  }

  /** A cursor shares its subscription, and so the timeout, with the stream's earlier readers. */
  private boolean mayRestart(Response.Refused refusal) {
    return refusal.code() == ErrorCode.UNAVAILABLE
        && !refusal.equals(RoutingChannel.CLOSED)
        && startDeadlineNanos - loop.nanoTime() > RESUME_DELAY_NANOS;
  }

  private void restartCursor(Response.Refused refusal) {
    loop.schedule(
        RESUME_DELAY_NANOS,
        () -> {
          if (subscriber != null) {
            cursor = hub.openCursor(stream, view, startPosition, this);
            deliverEvents();
          }
        });
    loop.schedule(
        startDeadlineNanos - loop.nanoTime(),
        () -> {
          if (!started) {
            failSubscription(EpochStreamException.fromRefusal(refusal));
          }
        });
  }

  private void deliverEvents() {
    while (subscriber != null && demand > 0 && !queuedEvents.isEmpty()) {
      Flow.Subscriber<? super TailEvent> target = subscriber;
      TailEvent event = queuedEvents.remove();
      demand--;
      signalSubscriber(
          () -> {
            target.onNext(event);
            if (event instanceof TailEvent.End) {
              releaseResources();
              target.onComplete();
            }
          });
    }
    if (failure != null && queuedEvents.isEmpty()) {
      failSubscription(EpochStreamException.fromRefusal(failure));
    } else if (queuedEvents.isEmpty()) {
      requireNonNull(cursor).resume();
    } else {
      requireNonNull(cursor).pause();
    }
  }

  void failSubscription(RuntimeException error) {
    Flow.Subscriber<? super TailEvent> target = subscriber;
    if (target != null) {
      releaseResources();
      signalSubscriber(() -> target.onError(error));
    }
  }

  /**
   * Keeps a subscriber's failure from the other readers of the stream. Kotlin and Scala code can
   * throw checked exceptions.
   */
  private void signalSubscriber(Runnable signal) {
    try {
      signal.run();
    } catch (Throwable e) {
      LOG.error("A Flow.Subscriber threw an exception, so its subscription is cancelled", e);
      releaseResources();
    }
  }

  private void releaseResources() {
    subscriber = null;
    queuedEvents.clear();
    requireNonNull(cursor).cancel();
    terminationListener.accept(this);
  }
}
