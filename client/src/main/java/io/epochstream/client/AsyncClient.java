package io.epochstream.client;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.client.cluster.RoutingChannel;
import io.epochstream.client.tail.TailEvent;
import io.epochstream.client.tail.TailHub;
import io.epochstream.client.tail.TailPosition;
import io.epochstream.client.tail.TailView;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.InternalApi;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamNames;
import io.epochstream.runtime.EventLoop;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.Flow;
import java.util.function.Consumer;

/**
 * The non-blocking client. It owns no thread and no idle timer, so thousands can share one event
 * loop. Call every method on that loop; futures complete there. {@link EpochStreamClient} is the
 * thread-safe, blocking form.
 */
public final class AsyncClient implements AutoCloseable {
  public static final int DEFAULT_MAX_BUFFER_BYTES = 32 << 20;

  final ChainStartCache chainStarts = new ChainStartCache();
  private final EventLoop loop;
  private final ClusterChannel channel;
  private final StreamAdmin admin;
  private final OutcomeDelivery outcomeDelivery;
  private final BufferBudget budget;
  private final TailHub tailHub;
  private final Set<ReaderSubscription> readers = new LinkedHashSet<>();
  private boolean closed;

  /** Creates a client whose {@code outcomeSource} runs on {@code loop}, and so must not block. */
  public AsyncClient(EventLoop loop, ClusterChannel channel, OutcomeSource outcomeSource) {
    this(loop, channel, outcomeSource, loop, DEFAULT_MAX_BUFFER_BYTES);
  }

  /**
   * Creates a client that owns {@code channel}.
   *
   * @param outcomeExecutor runs the calls to {@code outcomeSource}. A writer stops waiting for a
   *     call after 30 s, but only the executor can free the call's thread
   * @param maxBufferBytes the bound on unacknowledged records, over all attempts
   */
  public AsyncClient(
      EventLoop loop,
      ClusterChannel channel,
      OutcomeSource outcomeSource,
      Executor outcomeExecutor,
      long maxBufferBytes) {
    this(loop, channel, outcomeSource, outcomeExecutor, SourceCallLimiter.NONE, maxBufferBytes);
  }

  AsyncClient(
      EventLoop loop,
      ClusterChannel channel,
      OutcomeSource outcomeSource,
      Executor outcomeExecutor,
      SourceCallLimiter limiter,
      long maxBufferBytes) {
    this.loop = loop;
    this.channel = channel;
    this.tailHub = new TailHub(loop, channel);
    this.admin = new StreamAdmin(loop, loop, channel);
    this.outcomeDelivery =
        new OutcomeDelivery(loop, admin, outcomeSource, outcomeExecutor, limiter);
    this.budget = new BufferBudget(maxBufferBytes);
  }

  /** Sends {@code open} and returns at once. Appends may follow without waiting for the reply. */
  public AsyncAttemptWriter openAttempt(AttemptSpec spec, AttemptListener listener) {
    return openAttempt(spec.createOpenCommand(loop.getRandom()), spec, listener);
  }

  AsyncAttemptWriter openAttempt(Command.Open open, AttemptSpec spec, AttemptListener listener) {
    AsyncAttemptWriter writer = new AsyncAttemptWriter(this, open, spec, listener);
    writer.sendOpen();
    return writer;
  }

  /**
   * Sends any request, and passes exactly one response to {@code callback} in a later task.
   * Requests for one stream reach its leader in call order. A failure is a {@link
   * Response.Refused}; after {@code UNAVAILABLE} the request may have taken effect.
   */
  public void send(Request request, Consumer<Response> callback) {
    channel.send(request, callback);
  }

  /** Sends the requests that wait to share a packet. It does not wait for their responses. */
  public void flush() {
    channel.flush();
  }

  /**
   * Returns a thread-safe publisher that gives each subscriber the events from {@code start}, on
   * the event loop.
   */
  public Flow.Publisher<TailEvent> createPublisher(
      String stream, TailView view, TailPosition start) {
    return createPublisher(stream, view, start, loop);
  }

  Flow.Publisher<TailEvent> createPublisher(
      String stream, TailView view, TailPosition start, Executor loopExecutor) {
    requireNonNull(stream, "stream");
    requireNonNull(view, "view");
    requireNonNull(start, "start");
    checkArgument(
        view == TailView.COMMITTED || !StreamNames.isConversation(stream),
        "view is %s, but a conversation has only the committed view",
        view);
    return subscriber -> {
      requireNonNull(subscriber, "subscriber");
      loopExecutor.execute(
          () -> {
            ReaderSubscription reader =
                new ReaderSubscription(loop, tailHub, stream, view, readers::remove);
            readers.add(reader);
            reader.start(start, subscriber);
          });
    };
  }

  @InternalApi
  public boolean isClosed() {
    return closed;
  }

  public StreamAdmin getAdmin() {
    return admin;
  }

  @InternalApi
  public ClusterChannel getChannel() {
    return channel;
  }

  @InternalApi
  public EventLoop getLoop() {
    return loop;
  }

  @InternalApi
  public OutcomeDelivery getOutcomeDelivery() {
    return outcomeDelivery;
  }

  BufferBudget getBudget() {
    return budget;
  }

  /** Closes the connections. Pending operations fail with {@link UnavailableException}. */
  @Override
  public void close() {
    closed = true;
    List.copyOf(readers)
        .forEach(
            reader -> reader.failSubscription(new UnavailableException(RoutingChannel.CLOSED)));
    channel.close();
  }
}
