package io.epochstream.client;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.epochstream.client.cluster.ChannelOptions;
import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.client.cluster.NodeUrl;
import io.epochstream.client.cluster.RoutingChannel;
import io.epochstream.client.tail.TailEvent;
import io.epochstream.client.tail.TailPosition;
import io.epochstream.client.tail.TailView;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.InternalApi;
import io.epochstream.runtime.netty.NettyEventLoop;
import io.epochstream.runtime.netty.NettyNetwork;
import io.epochstream.runtime.netty.TransportSecurity;
import java.net.URI;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.Flow;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The thread-safe client of a cluster. It owns one I/O thread, and handles routing, batching,
 * resends and backpressure. A process normally has one.
 *
 * <pre>{@code
 * AttemptWriter writer = client.openAttempt("chat/42", new Epoch(run, task, attempt), startedAt);
 * tokens.forEach(writer::append);
 * writer.prepare();
 * engine.complete(task, writer.getId().writer());
 * writer.commit();
 * }</pre>
 */
public final class EpochStreamClient implements AutoCloseable {
  private static final int OUTCOME_THREAD_COUNT = 16;

  private final SecureRandom random = new SecureRandom();
  private final ClientThread thread = new ClientThread();
  private final ThreadPoolExecutor outcomeExecutor;
  private final SourceCallLimiter limiter =
      SourceCallLimiter.createWithTimeout(SourceCallLimiter.CALL_TIMEOUT);
  private final AsyncClient delegate;
  private final StreamAdmin admin;

  private EpochStreamClient(Builder builder, TransportSecurity security) {
    // The queue holds at most one call per open attempt and one page per resolver scan.
    outcomeExecutor =
        new ThreadPoolExecutor(
            OUTCOME_THREAD_COUNT,
            OUTCOME_THREAD_COUNT,
            1,
            TimeUnit.MINUTES,
            new LinkedBlockingQueue<>(),
            new ThreadFactoryBuilder()
                .setNameFormat("epochstream-outcome-%d")
                .setDaemon(true)
                .build());
    outcomeExecutor.allowCoreThreadTimeOut(true);
    NettyEventLoop loop = thread.getLoop();
    ClusterChannel channel =
        new RoutingChannel(loop, new NettyNetwork(loop, security), builder.seeds, builder.options);
    delegate =
        new AsyncClient(
            loop, channel, builder.outcomeSource, outcomeExecutor, limiter, builder.maxBufferBytes);
    admin = new StreamAdmin(thread, loop, channel, thread::failAtClose);
  }

  public static Builder builder() {
    return new Builder();
  }

  /**
   * Starts an attempt of the stream's owning producer, without waiting for the cluster.
   *
   * @param startedAt the attempt's start time according to the engine
   */
  public AttemptWriter openAttempt(String stream, Epoch epoch, Instant startedAt) {
    return openAttempt(stream, epoch, startedAt.toEpochMilli());
  }

  /** Like {@link #openAttempt(String, Epoch, Instant)}, with Unix time in milliseconds. */
  public AttemptWriter openAttempt(String stream, Epoch epoch, long startedAtMs) {
    return openAttempt(AttemptSpec.builder(stream, epoch, startedAtMs).build());
  }

  /**
   * Starts an attempt without waiting for the cluster. If the {@code open} is refused, a later call
   * to the writer throws, at the latest {@link AttemptWriter#prepare}.
   */
  public AttemptWriter openAttempt(AttemptSpec spec) {
    return new AttemptWriter(thread, delegate, spec.createOpenCommand(random), spec);
  }

  /** Reads the committed records from the start, and waits for a stream that does not exist yet. */
  public StreamReader openReader(String stream) {
    return openReader(stream, TailView.COMMITTED, TailPosition.START);
  }

  /**
   * Follows the stream from {@code start}, and waits for a stream that does not exist yet. The
   * caller must close the reader.
   */
  public StreamReader openReader(String stream, TailView view, TailPosition start) {
    return new StreamReader(createPublisher(stream, view, start));
  }

  /** Returns a reader with an empty set of streams. The caller must close it. */
  public StreamSetReader openSetReader(TailView view) {
    requireNonNull(view, "view");
    return new StreamSetReader((stream, start) -> createPublisher(stream, view, start));
  }

  /**
   * Returns a publisher that gives each subscriber the events from {@code start}. Signals arrive on
   * the client's I/O thread, so a subscriber must not block.
   */
  public Flow.Publisher<TailEvent> createPublisher(
      String stream, TailView view, TailPosition start) {
    return delegate.createPublisher(stream, view, start, thread);
  }

  /**
   * Returns at most {@code limit} committed records and about 1 MiB, without waiting for new ones.
   *
   * @throws StreamNotFoundException if the stream does not exist
   */
  public RecordPage readRecords(String stream, TailPosition start, int limit) {
    return thread.awaitResult(admin.readRecords(stream, start, limit));
  }

  /**
   * Returns all records of the last {@code attemptCount} committed attempts below {@code before},
   * in a stream or a conversation.
   *
   * @param before {@link TailPosition#NOW}, or the {@link HistoryPage#getStartPosition} of the
   *     previous call to read further backward
   * @throws StreamNotFoundException if the stream does not exist
   */
  public HistoryPage readHistory(String stream, long attemptCount, TailPosition before) {
    return thread.awaitResult(admin.readHistory(stream, attemptCount, before));
  }

  public StreamAdmin getAdmin() {
    return admin;
  }

  /** Returns the client that runs on this one's event loop, for a resolver. */
  @InternalApi
  public AsyncClient getAsyncClient() {
    return delegate;
  }

  /** Stops all threads. Unfinished and later operations fail with {@link UnavailableException}. */
  @Override
  public void close() {
    thread.close(delegate::close);
    outcomeExecutor.shutdownNow();
    limiter.close();
  }

  /** Collects the settings of a client. Only {@link #url} is required. */
  public static final class Builder {
    private static final long MAX_BUFFER_BYTES_LIMIT = 128 << 20;

    private final List<HostAndPort> seeds = new ArrayList<>();
    private ChannelOptions options = ChannelOptions.DEFAULT;
    private OutcomeSource outcomeSource = OutcomeSource.NONE;
    private long maxBufferBytes = AsyncClient.DEFAULT_MAX_BUFFER_BYTES;

    private boolean usesTls;
    private @Nullable Path tlsCaFile;

    private Builder() {}

    /**
     * Adds nodes through which the client discovers the cluster: {@code http://host:port} or {@code
     * host:port}, with commas between several. For TLS, all must start with {@code https://}.
     */
    public Builder url(String url) {
      Splitter.on(',').splitToStream(url).map(NodeUrl::parse).forEach(this::addSeed);
      return this;
    }

    public Builder url(URI url) {
      return url(url.toString());
    }

    public Builder urls(Collection<String> urls) {
      urls.forEach(this::url);
      return this;
    }

    private void addSeed(NodeUrl url) {
      checkArgument(
          seeds.isEmpty() || url.usesTls() == usesTls,
          "either all URLs or none must start with https://: '%s'",
          url.toUri());
      usesTls = url.usesTls();
      seeds.add(url.address());
    }

    /** Sets the engine adapter. Without one, only another client can settle a lost outcome. */
    public Builder outcomeSource(OutcomeSource outcomeSource) {
      this.outcomeSource = requireNonNull(outcomeSource, "outcomeSource");
      return this;
    }

    /**
     * Limits how long a command waits to share a packet while its node is loaded. The default is
     * 200 ms, which only the appends to a saturated node reach.
     */
    public Builder linger(Duration linger) {
      options = options.withLinger(linger);
      return this;
    }

    /**
     * Sets the number of connections from which a new one replaces an unused one, or attempts go
     * through a relay node. The default is 16.
     */
    public Builder softConnectionLimit(int connectionCount) {
      options = options.withSoftConnectionLimit(connectionCount);
      return this;
    }

    /** Bounds the unacknowledged records of all attempts. The default is 32 MiB. */
    public Builder maxBufferBytes(long maxBufferBytes) {
      checkArgument(
          maxBufferBytes > 0 && maxBufferBytes <= MAX_BUFFER_BYTES_LIMIT,
          "maxBufferBytes must be between 1 and %s: %s",
          MAX_BUFFER_BYTES_LIMIT,
          maxBufferBytes);
      this.maxBufferBytes = maxBufferBytes;
      return this;
    }

    /** Sets how long a request is resent through failovers and overload. The default is 30 s. */
    public Builder requestTimeout(Duration timeout) {
      options = options.withRequestTimeout(timeout).withOverloadTimeout(timeout);
      return this;
    }

    /** Sets the credential that the handshake carries. */
    public Builder token(String token) {
      options = options.withToken(token);
      return this;
    }

    /**
     * Sets a source of tokens, for a client that outlives them. It is called for each new
     * connection, on the I/O thread, so it must not block or throw.
     */
    public Builder tokenSupplier(Supplier<String> supplier) {
      options = options.withTokenSupplier(supplier);
      return this;
    }

    /**
     * Sets the PEM certificates that verify {@code https://} nodes. The default is the JDK's trust
     * store.
     */
    public Builder tlsCaFile(@Nullable Path file) {
      tlsCaFile = file;
      return this;
    }

    /** Creates the client. It connects on first use. */
    public EpochStreamClient build() {
      checkState(!seeds.isEmpty(), "url is required");
      return new EpochStreamClient(
          this, usesTls ? TransportSecurity.createTlsClient(tlsCaFile) : TransportSecurity.NONE);
    }
  }
}
