package io.epochstream.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.wire.WireProtocol;
import io.epochstream.runtime.Cancellable;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class AttemptWriterTest implements ClusterChannel {
  private static final Command.Open OPEN =
      new Command.Open(
          new AttemptId("s", "workflow", new Epoch(1, 1, 1), "w"),
          1,
          List.of(),
          0,
          "text/plain",
          "");

  private final ClientThread thread = new ClientThread();
  private final List<RecordBatch> sentBatches = new ArrayList<>();
  private final List<Runnable> heldAcknowledgements = new ArrayList<>();
  private final List<Long> chainStartsMs = new ArrayList<>();
  private boolean holdsAcknowledgements;
  private boolean ignoresOpens;

  @AfterEach
  void closeThread() {
    thread.close(() -> {});
  }

  @Test
  void onlySmallAppendsAreMerged() {
    CompletableFuture<Void> loopReleased = new CompletableFuture<>();
    thread.execute(loopReleased::join);
    AttemptWriter writer = createWriter(1 << 20);
    List<RecordBatch> batches = new ArrayList<>();
    for (int index = 0; index < 50; index++) {
      batches.add(RecordBatch.ofStrings(index + "a".repeat(1000)));
    }
    RecordBatch largeBatch = RecordBatch.ofStrings("b".repeat(100_000));
    batches.add(largeBatch);
    batches.forEach(writer::append);
    loopReleased.complete(null);
    writer.flush();

    assertThat(sentBatches).hasSize(5).endsWith(largeBatch);
    assertThat(sentBatches.subList(0, 4))
        .allMatch(batch -> batch.getSizeBytes() <= WireProtocol.MAX_MERGED_BYTES);
    assertThat(RecordBatch.concat(sentBatches)).isEqualTo(RecordBatch.concat(batches));
  }

  @Test
  void flushFailsAfterAbortHasDiscardedRecords() {
    holdsAcknowledgements = true;
    AttemptWriter writer = createWriter(/* maxBufferBytes= */ 1);
    writer.append("sent");
    thread.runOperation(() -> CompletableFuture.completedFuture(true));
    writer.append("queued");
    writer.abort();
    thread.execute(() -> heldAcknowledgements.forEach(Runnable::run));

    assertThatThrownBy(writer::flush).isInstanceOf(FencedException.class);
  }

  @Test
  void abortBeforeTheAnswerToItsOpenReleasesTheBuffer() {
    AsyncClient client = createClient(/* maxBufferBytes= */ 1);
    CompletableFuture<Void> loopReleased = new CompletableFuture<>();
    thread.execute(loopReleased::join);
    AttemptWriter writer = createRedirectableWriter(client);
    writer.append("deferred");
    CompletableFuture<Void> abort = writer.abortAsync();
    loopReleased.complete(null);
    abort.join();

    assertThat(
            CompletableFuture.supplyAsync(() -> client.getBudget().tryAcquireBytes(1), thread)
                .join())
        .isTrue();
    assertThatThrownBy(writer::flush).isInstanceOf(FencedException.class);
  }

  @Test
  void closeFailsAnAbortWhoseOpenIsUnanswered() {
    ignoresOpens = true;
    CompletableFuture<Void> abort = createRedirectableWriter(createClient(1)).abortAsync();
    thread.close(() -> {});

    assertThatThrownBy(() -> abort.getNow(null)).hasCauseInstanceOf(UnavailableException.class);
  }

  @Test
  void chainStartDefaultsToAnEarlierTaskOfTheRun() {
    AsyncClient client = createClient(1);
    List<Epoch> epochs =
        List.of(
            new Epoch(0, 1, 1),
            new Epoch(0, 1, 2),
            new Epoch(0, 2, 1),
            new Epoch(0, 3, 1),
            new Epoch(1, 4, 1));

    for (int index = 0; index < epochs.size(); index++) {
      AttemptSpec spec = AttemptSpec.builder("s", epochs.get(index), 100 + index).build();
      new AttemptWriter(thread, client, spec.createOpenCommand(new Random(1)), spec)
          .abortAsync()
          .join();
    }

    assertThat(chainStartsMs).containsExactly(0L, 0L, 101L, 101L, 0L);
  }

  private AttemptWriter createRedirectableWriter(AsyncClient client) {
    AttemptSpec spec =
        AttemptSpec.builder("s\u001fg", OPEN.attempt().epoch(), 1).chainStartedAtMs(1).build();
    return new AttemptWriter(thread, client, spec.createOpenCommand(new Random(1)), spec);
  }

  private AsyncClient createClient(long maxBufferBytes) {
    return new AsyncClient(thread.getLoop(), this, OutcomeSource.NONE, thread, maxBufferBytes);
  }

  private AttemptWriter createWriter(long maxBufferBytes) {
    return new AttemptWriter(
        thread,
        createClient(maxBufferBytes),
        OPEN,
        AttemptSpec.builder("s", OPEN.attempt().epoch(), 1).singleProducer(true).build());
  }

  @Override
  public void send(Request request, Consumer<Response> callback) {
    if (request instanceof Command.Open open) {
      chainStartsMs.add(open.chainStartedAtMs());
    }
    if (request instanceof Command.Append append) {
      sentBatches.add(append.records());
      long nextSequence = append.sequence() + append.records().getRecordCount();
      Runnable acknowledgement = () -> callback.accept(new Response.Appended(nextSequence));
      if (holdsAcknowledgements) {
        heldAcknowledgements.add(acknowledgement);
      } else {
        thread.execute(acknowledgement);
      }
    } else if (!(ignoresOpens && request instanceof Command.Open)) {
      thread.execute(
          () ->
              callback.accept(
                  request instanceof Command.Open
                      ? new Response.Opened(List.of())
                      : new Response.Done()));
    }
  }

  @Override
  public Cancellable subscribe(String stream, boolean provisional, Subscriber subscriber) {
    throw new AssertionError("a writer subscribed to " + stream);
  }

  @Override
  public void close() {}
}
