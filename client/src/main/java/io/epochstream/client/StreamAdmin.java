package io.epochstream.client;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import io.epochstream.client.cluster.BindingGuard;
import io.epochstream.client.cluster.Caller;
import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.client.cluster.GenerationDeleter;
import io.epochstream.client.feed.FeedPage;
import io.epochstream.client.feed.FeedReader;
import io.epochstream.client.feed.FeedRequest;
import io.epochstream.client.tail.TailPosition;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.InternalApi;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Redirection;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.ResolverRequest;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.ScanCursor;
import io.epochstream.protocol.SeedPolicy;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.protocol.StreamNames;
import io.epochstream.runtime.EventLoop;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Inspects and administers streams and attempts. Thread-safe. Futures complete on the client's
 * event loop, and a refusal fails them with an {@link EpochStreamException}.
 */
public final class StreamAdmin {
  /**
   * Selects the incarnation that is current during the call. Pass a described one to repeat a call
   * safely.
   */
  public static final long ANY_INCARNATION = 0;

  private static final int PAGE_SIZE = 1000;
  private static final int CONVERSATION_PAGE_BYTES = 1 << 20;
  private static final Response.Refused ABANDONED =
      new Response.Refused(ErrorCode.UNAVAILABLE, "the caller has stopped waiting");

  private final Executor loop;
  private final EventLoop timers;
  private final ClusterChannel channel;
  private final Consumer<CompletableFuture<?>> timedFutureListener;

  @InternalApi
  public StreamAdmin(Executor loop, EventLoop timers, ClusterChannel channel) {
    this(loop, timers, channel, future -> {});
  }

  /**
   * @param timedFutureListener gets each future that can wait for {@code timers} alone, and so
   *     would never complete after their shutdown
   */
  StreamAdmin(
      Executor loop,
      EventLoop timers,
      ClusterChannel channel,
      Consumer<CompletableFuture<?>> timedFutureListener) {
    this.timedFutureListener = timedFutureListener;
    this.timers = timers;
    this.loop = loop;
    this.channel = channel;
  }

  /** Returns the current state of {@code stream}, or fails with {@link StreamNotFoundException}. */
  public CompletableFuture<StreamInfo> describeStream(String stream) {
    return requestStreamInfo(new Query.Describe(stream));
  }

  /** Like {@link #describeStream}, but the result is empty if the stream does not exist. */
  @InternalApi
  public CompletableFuture<Optional<StreamInfo>> findStream(String stream) {
    return describeStream(stream)
        .thenApply(Optional::of)
        .exceptionallyCompose(
            error ->
                OutcomeDelivery.unwrapFailure(error) instanceof StreamNotFoundException
                    ? CompletableFuture.completedFuture(Optional.empty())
                    : CompletableFuture.failedFuture(error));
  }

  /** Refuses further writes. The end marker follows once no prepared attempt remains. */
  public CompletableFuture<StreamInfo> closeStream(String stream, long incarnation, String reason) {
    return requestStreamInfo(
        new Command.Close(stream, incarnation, requireNonNull(reason, "reason")));
  }

  /** Drops the records below {@code offset}. */
  public CompletableFuture<StreamInfo> trimStream(String stream, long incarnation, long offset) {
    return requestStreamInfo(new Command.Trim(stream, incarnation, offset));
  }

  /** Deletes a stream, including its prepared attempts. */
  public CompletableFuture<Void> deleteStream(String stream, long incarnation) {
    return requestDone(new Command.Delete(stream, incarnation));
  }

  /**
   * Closes {@code stream} in favor of the generation {@code next}. See {@link Command.Supersede}.
   */
  public CompletableFuture<Response.Superseded> supersedeStream(String stream, String next) {
    return sendRequest(new Command.Supersede(stream, next), Response.Superseded.class);
  }

  /** Creates a generation from the commits of its predecessors. Repeat it after a timeout. */
  public CompletableFuture<Void> seedStream(Command.Seed seed) {
    return requestDone(seed);
  }

  /**
   * Makes the absent generation {@code stream} continue {@code next}. See {@link Command.Redirect}.
   */
  public CompletableFuture<Void> redirectStream(
      String stream, String next, Redirection redirection) {
    return requestDone(new Command.Redirect(stream, next, redirection));
  }

  /** Returns one page of the retained commits from {@code offset} on, without their records. */
  public CompletableFuture<Response.CommitPage> listCommits(
      String stream, long incarnation, long offset) {
    return sendRequest(
        new Query.ListCommits(stream, incarnation, offset), Response.CommitPage.class);
  }

  /**
   * Deletes all generations of the plain name {@code name}, running ones too, and the stream under
   * that name.
   */
  public CompletableFuture<Void> deleteGenerations(String name) {
    CompletableFuture<Response> response = new CompletableFuture<>();
    var deleter =
        new GenerationDeleter(channel::send, requireNonNull(name, "name"), response::complete);
    return runOnLoop(deleter::start)
        .thenCompose(sent -> response)
        .thenAccept(reply -> requireSuccess(reply, Response.Done.class));
  }

  /**
   * Returns about 1 MiB of the conversation of {@code name} from {@code offset} on.
   *
   * @param incarnation that of an earlier page or description, or {@link #ANY_INCARNATION}
   */
  public CompletableFuture<Response.ConversationPage> readConversation(
      String name, long incarnation, long offset) {
    return sendRequest(
        new Query.Read(
            StreamNames.getConversation(name), incarnation, offset, CONVERSATION_PAGE_BYTES),
        Response.ConversationPage.class);
  }

  CompletableFuture<RecordPage> readRecords(String stream, TailPosition start, int limit) {
    CompletableFuture<RecordPage> page = new CompletableFuture<>();
    // The read is created here, so that an invalid limit throws, but has its caller on the loop.
    Supplier<Caller> caller = Suppliers.memoize(channel::createCaller);
    var read =
        new PageRead(
            (request, callback) -> channel.send(request, caller.get(), callback),
            stream,
            limit,
            page::complete,
            refusal -> page.completeExceptionally(EpochStreamException.fromRefusal(refusal)));
    return runOnLoop(() -> read.start(start)).thenCompose(sent -> page);
  }

  CompletableFuture<HistoryPage> readHistory(
      String stream, long attemptCount, TailPosition before) {
    CompletableFuture<HistoryPage> page = new CompletableFuture<>();
    TailPosition start = TailPosition.lastAttempts(attemptCount);
    Supplier<Caller> caller = Suppliers.memoize(channel::createCaller);
    var read =
        new HistoryRead(
            (request, callback) -> channel.send(request, caller.get(), callback),
            start,
            before,
            /* maxBytes= */ Long.MAX_VALUE,
            page::complete,
            refusal -> page.completeExceptionally(EpochStreamException.fromRefusal(refusal)));
    return runOnLoop(() -> read.start(stream)).thenCompose(sent -> page);
  }

  /**
   * Returns one page of the feed of commits, without waiting for new ones. It needs only a read
   * grant on the prefix. A cursor that has missed entries fails with {@code OFFSET_TRIMMED} or
   * {@code STREAM_REPLACED}.
   */
  public CompletableFuture<FeedPage> readFeed(FeedRequest request) {
    requireNonNull(request, "request");
    CompletableFuture<FeedPage> page = new CompletableFuture<>();
    return runOnLoop(
            () ->
                new FeedReader(timers, channel::send)
                    .readPage(
                        request,
                        page::complete,
                        refusal ->
                            page.completeExceptionally(EpochStreamException.fromRefusal(refusal))))
        .thenCompose(sent -> page);
  }

  /** Returns one page of the streams whose names start with {@code prefix}. */
  public CompletableFuture<Response.StreamPage> listStreams(String prefix, ScanCursor cursor) {
    return sendRequest(
        new Query.ListStreams(cursor, requireNonNull(prefix, "prefix"), true, 0, PAGE_SIZE),
        Response.StreamPage.class);
  }

  /** Returns one page of the open and prepared attempts that have been idle for {@code minIdle}. */
  public CompletableFuture<Response.AttemptPage> listAttempts(Duration minIdle, ScanCursor cursor) {
    return sendRequest(
        new Query.ListAttempts(
            cursor, true, true, TimeUnit.MILLISECONDS.convert(minIdle), PAGE_SIZE),
        Response.AttemptPage.class);
  }

  /** Publishes a prepared attempt. Call it only if the engine recorded the attempt's completion. */
  public CompletableFuture<Response.Committed> commitAttempt(AttemptId attempt) {
    return sendRequest(new Command.Commit(attempt), Response.Committed.class);
  }

  /**
   * Withdraws an attempt. Call it only if the attempt can no longer complete in the engine.
   *
   * @param startedAtMs the attempt's start time, or 0 if unknown; needed to fence in a stream that
   *     does not exist yet
   */
  public CompletableFuture<Void> abortAttempt(AttemptId attempt, long startedAtMs) {
    return requestDone(new Command.Abort(attempt, startedAtMs));
  }

  /**
   * Asks a resolver to decide {@code attempt} now.
   *
   * @param reported whether the engine has answered every completion call of the attempt's worker,
   *     which sends no more. An attempt without a recorded completion has then failed
   */
  public CompletableFuture<Void> requestResolution(AttemptId attempt, boolean reported) {
    return notifyResolver(Query.NotifyResolver.createForAttempt(attempt, reported));
  }

  /** Tells a resolver that the run of {@code reference}, which owns {@code stream}, has ended. */
  public CompletableFuture<Void> requestResolution(String stream, String reference) {
    return notifyResolver(
        new Query.NotifyResolver(ResolverRequest.Reason.RUN_ENDED, stream, reference, null));
  }

  private CompletableFuture<Void> notifyResolver(Query.NotifyResolver query) {
    return sendRequest(query, Response.Notified.class).thenAccept(notified -> {});
  }

  /**
   * Returns the stream that an open of {@code generation} with these options writes to. It creates
   * nothing, and waits up to 30 s for a resolver if the answer depends on one.
   */
  public CompletableFuture<String> locateStream(
      String generation, SeedPolicy seed, String reference) {
    CompletableFuture<String> result = new CompletableFuture<>();
    return runOnLoop(
            () -> {
              timedFutureListener.accept(result);
              runLocator(generation, seed, reference, timers.nanoTime(), result);
            })
        .thenCompose(started -> result);
  }

  private void runLocator(
      String generation,
      SeedPolicy seed,
      String reference,
      long startNanos,
      CompletableFuture<String> result) {
    new GenerationLocator(
            channel::send,
            generation,
            seed,
            reference,
            result::complete,
            refusal -> {
              long elapsedNanos = timers.nanoTime() - startNanos;
              if (refusal.code() == ErrorCode.NOT_SEEDED
                  && elapsedNanos < ResolverBackoff.TIMEOUT_NANOS) {
                timers.schedule(
                    ResolverBackoff.getDelayNanos(elapsedNanos),
                    () -> runLocator(generation, seed, reference, startNanos, result));
              } else {
                result.completeExceptionally(EpochStreamException.fromRefusal(refusal));
              }
            })
        .start();
  }

  /** Sends any request whose successful response has the type {@code responseType}. */
  public <T extends Response> CompletableFuture<T> sendRequest(
      Request request, Class<T> responseType) {
    return sendGuarded(request, responseType, Function.identity());
  }

  /** Drops an unbound command once the caller has completed the returned future. */
  private <R extends Response, T> CompletableFuture<T> sendGuarded(
      Request request,
      Class<R> responseType,
      Function<CompletableFuture<R>, CompletableFuture<T>> converter) {
    CompletableFuture<Response> response = new CompletableFuture<>();
    CompletableFuture<T> result =
        converter.apply(response.thenApply(reply -> requireSuccess(reply, responseType)));
    BindingGuard guard = () -> result.isDone() ? ABANDONED : null;
    var unused =
        runOnLoop(() -> channel.send(request, Caller.DEFAULT.withGuard(guard), response::complete))
            .whenComplete(
                (sent, error) -> {
                  if (error != null) {
                    response.completeExceptionally(error);
                  }
                });
    return result;
  }

  /** Unlike {@code runAsync}, reports a closed client's refusal of {@code task} in the future. */
  private CompletableFuture<Void> runOnLoop(Runnable task) {
    return CompletableFuture.completedFuture(task).thenAcceptAsync(Runnable::run, loop);
  }

  static <T extends Response> T requireSuccess(Response response, Class<T> responseType) {
    if (response instanceof Response.Refused refusal) {
      throw EpochStreamException.fromRefusal(refusal);
    }
    return responseType.cast(response);
  }

  private CompletableFuture<StreamInfo> requestStreamInfo(Request request) {
    return sendGuarded(
        request, Response.Described.class, reply -> reply.thenApply(Response.Described::stream));
  }

  private CompletableFuture<Void> requestDone(Command command) {
    return sendGuarded(command, Response.Done.class, reply -> reply.thenAccept(done -> {}));
  }
}
