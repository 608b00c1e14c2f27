package io.epochstream.client;

import static java.util.Objects.requireNonNull;

import io.epochstream.client.tail.TailEvent;
import java.time.Duration;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Flow;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A blocking iterator over a stream's events, which ends after {@link TailEvent.End} or {@link
 * #close}. It resumes by itself after failures of the cluster. One thread may iterate, and any
 * thread may close it.
 *
 * <p>A trimmed position or a deleted stream causes an {@link EpochStreamException}.
 */
public final class StreamReader implements Iterator<TailEvent>, AutoCloseable {
  private static final int PREFETCH_EVENTS = 64;

  /** An event, or the end of the iteration with its failure, if any. */
  private record Signal(@Nullable TailEvent event, @Nullable Throwable failure) {}

  private static final Signal COMPLETE = new Signal(null, null);

  /** The subscription's outstanding demand bounds this queue. */
  private final BlockingQueue<Signal> signals = new LinkedBlockingQueue<>();

  private final CompletableFuture<Flow.Subscription> subscription = new CompletableFuture<>();
  private @Nullable Signal nextSignal;
  private int consumedCount;
  private volatile boolean closed;

  StreamReader(Flow.Publisher<TailEvent> publisher) {
    publisher.subscribe(new QueueingSubscriber());
  }

  /** Waits for the next event or the end of the iteration. */
  @Override
  public boolean hasNext() {
    return hasNext(Duration.ofNanos(Long.MAX_VALUE));
  }

  /** Like {@link #hasNext()}, but also returns false if no event arrives within {@code timeout}. */
  public boolean hasNext(Duration timeout) {
    if (nextSignal == null) {
      try {
        nextSignal = signals.poll(TimeUnit.NANOSECONDS.convert(timeout), TimeUnit.NANOSECONDS);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new CancellationException("interrupted while waiting for an event");
      }
    }
    if (nextSignal == null) {
      return false;
    }
    if (nextSignal.failure() != null) {
      throw nextSignal.failure() instanceof EpochStreamException refusal
          ? EpochStreamException.fromRefusal(refusal.getRefusal())
          : new IllegalStateException(nextSignal.failure());
    }
    return nextSignal.event() != null;
  }

  @Override
  public TailEvent next() {
    if (!hasNext()) {
      throw new NoSuchElementException(closed ? "the reader is closed" : "the stream has ended");
    }
    TailEvent event = requireNonNull(requireNonNull(nextSignal).event());
    nextSignal = null;
    if (++consumedCount == PREFETCH_EVENTS / 2) {
      subscription.join().request(consumedCount);
      consumedCount = 0;
    }
    return event;
  }

  /** Ends the iteration after the events that have already arrived. */
  @Override
  public void close() {
    closed = true;

    signals.add(COMPLETE);
    var unused = subscription.thenAccept(Flow.Subscription::cancel);
  }

  private final class QueueingSubscriber implements Flow.Subscriber<TailEvent> {
    @Override
    public void onSubscribe(Flow.Subscription started) {
      subscription.complete(started);
      started.request(PREFETCH_EVENTS);
    }

    @Override
    public void onNext(TailEvent event) {
      signals.add(new Signal(event, null));
    }

    @Override
    public void onError(Throwable failure) {
      signals.add(new Signal(null, failure));
    }

    @Override
    public void onComplete() {
      signals.add(COMPLETE);
    }
  }
}
