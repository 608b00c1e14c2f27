package io.epochstream.client;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochstream.client.tail.TailEvent;
import io.epochstream.client.tail.TailPosition;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Flow;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;

/**
 * Follows a changing set of streams over the client's connections, with one queue of events. Each
 * stream resumes and fails alone, like a {@link StreamReader}. Thread-safe.
 */
public final class StreamSetReader implements AutoCloseable {
  /** Bounds each stream's share of the queue, so that a long history delays no other stream. */
  private static final int PREFETCH_EVENTS = 16;

  /** What a stream of the set has produced. */
  public sealed interface Item {
    /** Returns the name that was passed to {@link #addStream}, also after a fork. */
    String stream();
  }

  /** After a {@link TailEvent.End}, the stream is no longer in the set. */
  public record Event(String stream, TailEvent event) implements Item {}

  /**
   * The stream was deleted, trimmed past the reader or unreachable, and is no longer in the set.
   */
  public record Failure(String stream, EpochStreamException cause) implements Item {}

  private final BiFunction<String, TailPosition, Flow.Publisher<TailEvent>> publisherFactory;

  // Guarded by this.
  private final Map<String, Member> members = new HashMap<>();
  private final ArrayDeque<Item> items = new ArrayDeque<>();
  private boolean closed;

  StreamSetReader(BiFunction<String, TailPosition, Flow.Publisher<TailEvent>> publisherFactory) {
    this.publisherFactory = publisherFactory;
  }

  /**
   * Follows {@code stream} from {@code start}, and waits for it if it does not exist yet. Returns
   * false if it is already in the set, and then keeps its position.
   */
  @CanIgnoreReturnValue
  public synchronized boolean addStream(String stream, TailPosition start) {
    checkState(!closed, "the reader is closed");
    if (members.containsKey(stream)) {
      return false;
    }
    Member member = new Member(stream);
    publisherFactory.apply(stream, start).subscribe(member);
    members.put(stream, member);
    return true;
  }

  /** Stops {@code stream} and drops its queued items. Returns false if it is not in the set. */
  @CanIgnoreReturnValue
  public synchronized boolean removeStream(String stream) {
    Member member = members.remove(stream);
    if (member != null) {
      member.cancel();
      items.removeIf(item -> item.stream().equals(stream));
    }
    return member != null;
  }

  /** Returns the next item, or nothing after {@code timeout} or once the reader is closed. */
  public synchronized Optional<Item> pollItem(Duration timeout) {
    long startNanos = System.nanoTime();
    long timeoutNanos = TimeUnit.NANOSECONDS.convert(timeout);
    try {
      for (long elapsedNanos = 0;
          items.isEmpty() && !closed && elapsedNanos < timeoutNanos;
          elapsedNanos = System.nanoTime() - startNanos) {
        TimeUnit.NANOSECONDS.timedWait(this, timeoutNanos - elapsedNanos);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CancellationException("interrupted while waiting for an event");
    }
    Item item = items.poll();
    if (item == null) {
      return Optional.empty();
    }
    if (item instanceof Event event && !(event.event() instanceof TailEvent.End)) {
      requireNonNull(members.get(item.stream())).markConsumed();
    } else {
      members.remove(item.stream());
    }
    return Optional.of(item);
  }

  @Override
  public synchronized void close() {
    closed = true;
    members.values().forEach(Member::cancel);
    members.clear();
    items.clear();
    notifyAll();
  }

  private synchronized void addItem(Member member, Item item) {
    if (member.equals(members.get(item.stream()))) {
      items.add(item);
      notifyAll();
    }
  }

  private final class Member implements Flow.Subscriber<TailEvent> {
    private final String stream;
    private final CompletableFuture<Flow.Subscription> subscription = new CompletableFuture<>();
    private int consumedCount;

    Member(String stream) {
      this.stream = stream;
    }

    void markConsumed() {
      if (++consumedCount == PREFETCH_EVENTS / 2) {
        subscription.join().request(consumedCount);
        consumedCount = 0;
      }
    }

    void cancel() {
      var unused = subscription.thenAccept(Flow.Subscription::cancel);
    }

    @Override
    public void onSubscribe(Flow.Subscription started) {
      subscription.complete(started);
      started.request(PREFETCH_EVENTS);
    }

    @Override
    public void onNext(TailEvent event) {
      addItem(this, new Event(stream, event));
    }

    /** A subscription with a positive demand fails only with a refusal. */
    @Override
    public void onError(Throwable failure) {
      addItem(this, new Failure(stream, (EpochStreamException) failure));
    }

    /** Follows the {@link TailEvent.End}, which is already queued. */
    @Override
    public void onComplete() {}
  }
}
