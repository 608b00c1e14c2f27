package io.epochstream.testkit.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstream.client.AsyncAttemptWriter;
import io.epochstream.client.AsyncClient;
import io.epochstream.client.AttemptListener;
import io.epochstream.client.AttemptSpec;
import io.epochstream.client.EpochStreamException;
import io.epochstream.client.FencedException;
import io.epochstream.client.Outcome;
import io.epochstream.client.OutcomeSource;
import io.epochstream.client.cluster.ChannelOptions;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.AttemptInfo;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class AsyncAttemptWriterTest implements AttemptListener {
  private static final AttemptInfo PREDECESSOR =
      new AttemptInfo(new AttemptId("s", "child", new Epoch(1, 1, 1), "w"), true, "run", 1, 1, 0);
  private static final Response IN_DOUBT =
      new Response.Refused(ErrorCode.IN_DOUBT, "scripted", List.of(PREDECESSOR), null, null);
  private static final byte[] RECORD = "1".repeat(400).getBytes(UTF_8);

  private final ScriptedCluster cluster = new ScriptedCluster(1);
  private final List<String> events = new ArrayList<>();
  private OutcomeSource source = OutcomeSource.NONE;
  private final AsyncClient client =
      cluster.createClient(ChannelOptions.DEFAULT, attempt -> source.getOutcome(attempt), 1000);
  private final AsyncAttemptWriter writer =
      client.openAttempt(AttemptSpec.builder("s", new Epoch(1, 2, 1), 5).build(), this);

  @Override
  public void onAcknowledged(long nextSequence) {
    events.add("acknowledged " + nextSequence);
  }

  @Override
  public void onWritable() {
    events.add("writable");
  }

  @Override
  public void onFailure(EpochStreamException failure) {
    events.add("failed " + failure.getCode());
  }

  @Test
  void attemptListedByOpenIsCommittedBeforePrepare() {
    source =
        attempt -> {
          throw new IllegalStateException("the engine is unreachable");
        };
    cluster.stagedRecords.put(writer.getId(), List.of());
    cluster.script =
        request ->
            request instanceof Command.Open ? new Response.Opened(List.of(PREDECESSOR)) : null;
    CompletableFuture<Void> prepared = writer.prepare(true);
    cluster.runForMillis(2000);
    assertThat(prepared).isNotDone();
    source = attempt -> Outcome.COMPLETED;
    cluster.runForMillis(600);
    assertThat(prepared).isCompleted();
    assertThat(cluster.requests)
        .hasSize(3)
        .endsWith(
            new Command.Commit(PREDECESSOR.id()), new Command.Prepare(writer.getId(), 0, true));
  }

  @Test
  void attemptsOfParallelTasksAreLeftToTheirWriters() {
    List<AttemptInfo> listed =
        LongStream.of(3, 4, 5, 6)
            .mapToObj(
                task -> new AttemptId("t", AttemptId.DEFAULT_PRODUCER, new Epoch(1, task, 1), "w"))
            .map(id -> new AttemptInfo(id, true, "", 1, 1, 0))
            .toList();
    cluster.script =
        request ->
            request instanceof Command.Open open && open.stream().equals("t")
                ? new Response.Opened(listed)
                : null;
    List<Long> queriedTasks = new ArrayList<>();
    source =
        attempt -> {
          queriedTasks.add(attempt.id().epoch().task());
          return Outcome.RUNNING;
        };
    client.openAttempt(
        AttemptSpec.builder("t", new Epoch(1, 5, 2), 5).concurrentTasks(List.of(4L)).build(), this);
    cluster.runForMillis(100);
    assertThat(queriedTasks).containsExactly(3L, 5L);
  }

  @Test
  void inDoubtPrepareWaitsForTheEnginesDecision() {
    cluster.script =
        request ->
            request instanceof Command.Prepare && cluster.getRequests(Command.Abort.class).isEmpty()
                ? IN_DOUBT
                : null;
    CompletableFuture<Void> prepared = writer.prepare(false);
    for (OutcomeSource undecided :
        List.<OutcomeSource>of(OutcomeSource.NONE, attempt -> Outcome.RUNNING, attempt -> null)) {
      source = undecided;
      cluster.runForMillis(600);
    }
    assertThat(prepared).isNotDone();
    assertThat(cluster.requests).hasOnlyElementsOfTypes(Command.Open.class, Command.Prepare.class);
    source = attempt -> Outcome.FAILED;
    cluster.runForMillis(600);
    assertThat(prepared).isCompleted();
  }

  @Test
  void lastingDoubtFailsTheAttemptAfterRetriesWithBackoff() {
    source = attempt -> Outcome.FAILED;
    cluster.script = request -> request instanceof Command.Prepare ? IN_DOUBT : null;
    CompletableFuture<Void> prepared = writer.prepare(false);
    cluster.runForMillis(31_000);
    assertThat(prepared).isCompletedExceptionally();
    assertThat(events).containsExactly("failed IN_DOUBT");
    assertThat(cluster.getRequests(Command.Prepare.class).size()).isLessThan(100);
  }

  @Test
  void refusedAppendFailsTheAttemptAndFreesItsBuffer() {
    cluster.script =
        request ->
            request instanceof Command.Append
                ? new Response.Refused(ErrorCode.FENCED, "scripted")
                : null;
    fillBuffer(writer);
    cluster.runForMillis(20);
    assertThat(events).containsExactly("failed FENCED");
    assertThatThrownBy(() -> writer.tryAppend(RECORD)).isInstanceOf(FencedException.class);
    assertThat(writer.prepare(false)).isCompletedExceptionally();
    assertThatThrownBy(() -> writer.commit().join()).isInstanceOf(IllegalStateException.class);
    assertThat(
            fillBuffer(
                client.openAttempt(AttemptSpec.builder("s", new Epoch(1, 2, 2), 6).build(), this)))
        .isEqualTo(3);
  }

  @Test
  void fullBufferRefusesAppendsUntilAnAcknowledgement() {
    assertThat(fillBuffer(writer)).isEqualTo(3);
    cluster.runForMillis(20);
    assertThat(events).containsExactly("writable", "acknowledged 3");
    assertThat(fillBuffer(writer)).isEqualTo(3);
  }

  @Test
  void abortCarriesTheStartTimeAndFailsAPendingPrepare() {
    CompletableFuture<Void> prepared = writer.prepare(false);
    CompletableFuture<Void> aborted = writer.abort();
    cluster.runForMillis(20);
    assertThat(prepared).isCompletedExceptionally();
    assertThat(aborted).isCompleted();
    assertThat(cluster.requests).hasSize(2).endsWith(new Command.Abort(writer.getId(), 5));
  }

  private static long fillBuffer(AsyncAttemptWriter target) {
    int count = 0;
    while (count < 100 && target.tryAppend(RECORD)) {
      count++;
    }
    return count;
  }
}
