package io.epochstream.server.warmup;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ContentKind;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.ScanCursor;
import io.epochstream.protocol.StreamChange;
import io.epochstream.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sends a {@link ScratchShard} the requests that a new leader gets at once: those of writers, of
 * other nodes' readers and of resolvers.
 *
 * <p>Each runs often enough for the JVM's first compiler, and too rarely for the optimizing one,
 * which should see the profile of the real load.
 */
final class WarmUpLoad {
  private static final int ROUND_COUNT = 100;
  private static final int STREAMS_PER_ROUND = 4;
  private static final int APPENDS_PER_ATTEMPT = 4;
  private static final int PAGE_SIZE = 16;
  private static final int PAGE_BYTES = 4096;
  private static final long ROUND_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final String CONTENT_TYPE = ContentKind.DEFAULT_CONTENT_TYPE;

  private final EventLoop loop;
  private final ScratchShard shard;
  private final CompletableFuture<Long> result = new CompletableFuture<>();
  private long responseCount;

  private WarmUpLoad(EventLoop loop) {
    this.loop = loop;
    shard = new ScratchShard(loop);
  }

  /**
   * Starts on {@code loop}. The result is the number of responses, and fails at the first refusal.
   */
  static CompletableFuture<Long> start(EventLoop loop) {
    WarmUpLoad load = new WarmUpLoad(loop);
    load.runRound(0);
    return load.result;
  }

  /** Each round has a new connection, because clients connect when a node starts to lead. */
  private void runRound(int roundIndex) {
    ClusterChannel channel = shard.openChannel();
    CompletableFuture<?>[] streams =
        IntStream.range(0, STREAMS_PER_ROUND)
            .mapToObj(index -> writeStream(channel, "warm-up/" + roundIndex + "/" + index))
            .toArray(CompletableFuture<?>[]::new);
    var unused =
        CompletableFuture.allOf(streams)
            .thenCompose(done -> sendRequests(channel, listResolverQueries()))
            .whenComplete(
                (response, failure) -> {
                  channel.close();
                  loop.schedule(ROUND_INTERVAL_NANOS, () -> finishRound(roundIndex, failure));
                });
  }

  private void finishRound(int roundIndex, @Nullable Throwable failure) {
    if (failure == null && roundIndex + 1 < ROUND_COUNT) {
      runRound(roundIndex + 1);
      return;
    }
    shard.close();
    if (failure == null) {
      result.complete(responseCount);
    } else {
      result.completeExceptionally(failure);
    }
  }

  /** The first attempt is aborted, the second commits, and a plain append follows. */
  private CompletableFuture<Response> writeStream(ClusterChannel channel, String stream) {
    subscribe(channel, stream, /* provisional= */ true);
    subscribe(channel, stream, /* provisional= */ false);
    AttemptId first = new AttemptId(stream, AttemptId.DEFAULT_PRODUCER, new Epoch(1, 1, 1), "a");
    AttemptId second = new AttemptId(stream, AttemptId.DEFAULT_PRODUCER, new Epoch(1, 1, 2), "b");
    List<Request> writes = new ArrayList<>(listWrites(first));
    writes.add(new Command.Abort(first, loop.currentTimeMillis()));
    writes.addAll(listWrites(second));
    // A client repeats its unanswered appends at the new leader.
    writes.add(createAppend(second, 0));
    writes.add(new Command.Prepare(second, APPENDS_PER_ATTEMPT, /* close= */ false));
    return sendRequests(channel, writes)
        .thenCompose(prepared -> sendRequests(channel, List.of(new Query.Describe(stream))))
        .thenCompose(
            described ->
                finishStream(
                    channel, second, ((Response.Described) described).stream().incarnation()));
  }

  private CompletableFuture<Response> finishStream(
      ClusterChannel channel, AttemptId attempt, long incarnation) {
    String stream = attempt.stream();
    Request readStaged =
        new Query.ReadStaged(
            stream, incarnation, attempt.producer(), attempt.epoch(), 0, PAGE_BYTES);
    return sendRequests(channel, List.of(readStaged))
        .thenCompose(page -> sendRequests(channel, List.of(new Command.Commit(attempt))))
        .thenCompose(
            committed ->
                sendRequests(
                    channel,
                    List.of(
                        new Query.Read(stream, incarnation, 0, PAGE_BYTES, /* live= */ true),
                        new Command.Create(
                            stream + "/plain",
                            CONTENT_TYPE,
                            Expiry.NEVER,
                            RecordBatch.EMPTY,
                            false),
                        new Command.PlainAppend(
                            stream + "/plain",
                            0,
                            CONTENT_TYPE,
                            createRecords(0),
                            false,
                            null,
                            null),
                        new Command.Close(stream, incarnation, "completed"))));
  }

  private List<Request> listWrites(AttemptId attempt) {
    List<Request> writes = new ArrayList<>();
    writes.add(new Command.Open(attempt, loop.currentTimeMillis(), List.of(), 0, CONTENT_TYPE, ""));
    for (int sequence = 0; sequence < APPENDS_PER_ATTEMPT; sequence++) {
      writes.add(createAppend(attempt, sequence));
    }
    return writes;
  }

  private static Command.Append createAppend(AttemptId attempt, int sequence) {
    return new Command.Append(attempt, sequence, createRecords(sequence));
  }

  private static RecordBatch createRecords(int sequence) {
    String json = "{\"type\":\"text-delta\",\"id\":\"warm-up\",\"index\":" + sequence + "}";
    return RecordBatch.of(List.of(json.getBytes(UTF_8)));
  }

  private static List<Request> listResolverQueries() {
    List<Request> queries = new ArrayList<>();
    queries.add(new Query.AwaitResolverRequests(0, 0, 0));
    queries.add(new Query.ListAttempts(ScanCursor.START, true, true, 0, PAGE_SIZE));
    queries.add(new Query.ListStreams(ScanCursor.START, "", false, 0, PAGE_SIZE));
    for (Query.ListTailed.Kind kind : Query.ListTailed.Kind.values()) {
      queries.add(new Query.ListTailed(ScanCursor.START, kind, 0, PAGE_SIZE));
    }
    return queries;
  }

  /** Returns the response to the last of {@code requests}, once all are answered. */
  private CompletableFuture<Response> sendRequests(ClusterChannel channel, List<Request> requests) {
    return requests.stream()
        .map(request -> sendRequest(channel, request))
        .reduce((earlier, later) -> earlier.thenCompose(response -> later))
        .orElseThrow();
  }

  private CompletableFuture<Response> sendRequest(ClusterChannel channel, Request request) {
    CompletableFuture<Response> future = new CompletableFuture<>();
    channel.send(
        request,
        response -> {
          responseCount++;
          if (response instanceof Response.Refused refusal) {
            future.completeExceptionally(new IllegalStateException(request + " got " + refusal));
          } else {
            future.complete(response);
          }
        });
    return future;
  }

  /** The subscription ends with {@code channel}. */
  private static void subscribe(ClusterChannel channel, String stream, boolean provisional) {
    channel.subscribe(
        stream,
        provisional,
        new ClusterChannel.Subscriber() {
          @Override
          public void onChange(StreamChange change) {}

          @Override
          public void onFailure(Response.Refused refusal) {}
        });
  }
}
