package io.epochstream.testkit.simulation;

import static io.epochstream.testkit.simulation.ResolverGroupFixture.createNames;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import io.epochstream.client.AsyncAttemptWriter;
import io.epochstream.client.AsyncClient;
import io.epochstream.client.AttemptListener;
import io.epochstream.client.AttemptSpec;
import io.epochstream.client.Outcome;
import io.epochstream.client.OutcomeSource;
import io.epochstream.client.cluster.ChannelOptions;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.resolver.ResolverOptions;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All times are simulated. The scans are off, so only a leader's request can cause an outcome. */
class ResolverWakeUpTest {
  private static final Duration DAY = Duration.ofDays(1);
  private static final ResolverOptions WITHOUT_SCANS = new ResolverOptions(DAY, DAY, DAY, 0);
  private static final Duration SUCCESSOR_TIMEOUT = Duration.ofMillis(500);

  @AutoClose private final ResolverGroupFixture group = new ResolverGroupFixture();
  private final SimulatedClient worker = group.cluster.addClient("worker");
  private final AsyncClient client =
      new AsyncClient(worker.loop, worker.openChannel(ChannelOptions.DEFAULT), OutcomeSource.NONE);
  private final List<String> streams = createNames("stream", 12);

  @ParameterizedTest
  @ValueSource(strings = {AttemptId.DEFAULT_PRODUCER, "child"})
  void successorCommitsAfterALostCommit(String producer) {
    group.startResolvers(2, WITHOUT_SCANS);
    loseCommits();

    assertSuccessorsCommit(producer, SUCCESSOR_TIMEOUT, /* expectedOffset= */ 1);
  }

  @Test
  void successorDoesNotWaitForTheLeaseOfADeadMember() {
    group.startResolvers(2, WITHOUT_SCANS);
    loseCommits();
    group.resolvers.get(0).client.kill();

    assertSuccessorsCommit(AttemptId.DEFAULT_PRODUCER, SUCCESSOR_TIMEOUT, /* expectedOffset= */ 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void requestsReachTheResolverThroughAFailover(int nodeId) {
    group.startResolvers(1, WITHOUT_SCANS);
    loseCommits();
    group.cluster.getNode(nodeId).cutPower();

    // The election takes up to a second. The resolver's own wait would last two.
    assertSuccessorsCommit("child", Duration.ofMillis(1500), /* expectedOffset= */ 1);
  }

  @Test
  void successorPrecedesABacklogOfIdleAttempts() {
    List<String> backlog = createNames("backlog", 40_000);
    Lists.partition(backlog, 500).forEach(group::prepareAttempts);
    group.startResolvers(2, ResolverOptions.DEFAULT);
    loseCommits();

    assertSuccessorsCommit(AttemptId.DEFAULT_PRODUCER, SUCCESSOR_TIMEOUT, /* expectedOffset= */ 1);
  }

  /** The engine's rate suffices for the stale requests only after 10 s. */
  @Test
  void successorPrecedesABacklogOfRequestsForDecidedAttempts() {
    List<String> backlog = createNames("backlog", 2000);
    group.startResolvers(1, WITHOUT_SCANS.withMaxRequestsPerSecond(200));
    group.prepareAttempts(backlog);
    for (String stream : backlog) {
      client
          .getAdmin()
          .requestResolution(ResolverGroupFixture.getAttemptId(stream), /* reported= */ false);
    }
    group.cluster.runFor(Duration.ofMillis(100));
    group.commitAttempts(backlog);
    loseCommits();

    assertSuccessorsCommit(AttemptId.DEFAULT_PRODUCER, SUCCESSOR_TIMEOUT, /* expectedOffset= */ 1);
  }

  @Test
  void runningAttemptOfAnotherProducerIsCheckedAgainForEachLaterOpen() {
    group.startResolvers(1, WITHOUT_SCANS);
    group.prepareAttempts(streams);
    assertSuccessorsCommit("first", SUCCESSOR_TIMEOUT, /* expectedOffset= */ 0);

    streams.forEach(stream -> group.outcomesByStream.put(stream, Outcome.COMPLETED));

    assertSuccessorsCommit("second", SUCCESSOR_TIMEOUT, /* expectedOffset= */ 2);
  }

  @Test
  void attemptThatPreparesAfterTheOpenDelaysNobody() {
    AsyncAttemptWriter writer = openSuccessor("stream", "child");
    group.runForSeconds(1);
    group.prepareAttempts(List.of("stream"));

    assertThat(awaitResult(writer.prepare(false).thenCompose(done -> writer.commit())).offset())
        .isZero();
  }

  @Test
  void writerThatDoesNotKnowItsOutcomeGetsItDelivered() {
    group.startResolvers(1, WITHOUT_SCANS);
    loseCommits();
    group.startReaders(streams);
    group.runForSeconds(1);

    for (String stream : streams) {
      client
          .getAdmin()
          .requestResolution(ResolverGroupFixture.getAttemptId(stream), /* reported= */ false);
    }
    group.cluster.runFor(Duration.ofMillis(100));

    assertThat(group.streamsWithReceivedCommit).containsExactlyInAnyOrderElementsOf(streams);
  }

  @Test
  void lostOutcomeEndsTheStream() {
    group.startResolvers(1, WITHOUT_SCANS);
    group.prepareAttempts(List.of("stream"));
    group.outcomesByStream.put("stream", Outcome.LOST);

    assertThatThrownBy(() -> awaitResult(openSuccessor("stream", "child").prepare(false)))
        .hasMessageContaining("STREAM_CLOSED");
    group.runForSeconds(1);

    StreamInfo stream = awaitResult(client.getAdmin().describeStream("stream"));
    assertThat(stream.endReason()).isEqualTo(StreamInfo.REASON_OUTCOME_LOST);
    assertThat(stream.nextOffset()).isZero();
  }

  @Test
  void errorNamesTheMissingResolver() {
    group.prepareAttempts(List.of("stream"));
    AsyncAttemptWriter writer = openSuccessor("stream", AttemptId.DEFAULT_PRODUCER);

    assertThatThrownBy(() -> awaitResult(writer.prepare(false)))
        .hasMessageContaining(
            "no resolver is connected to the cluster. Run 'epochstream resolver'");
  }

  private void loseCommits() {
    group.prepareAttempts(streams);
    streams.forEach(stream -> group.outcomesByStream.put(stream, Outcome.COMPLETED));
  }

  private void assertSuccessorsCommit(String producer, Duration timeout, long expectedOffset) {
    List<CompletableFuture<Response.Committed>> commits =
        streams.stream()
            .map(stream -> openSuccessor(stream, producer))
            .map(writer -> writer.prepare(false).thenCompose(prepared -> writer.commit()))
            .toList();
    group.cluster.runFor(timeout);

    assertThat(commits)
        .allSatisfy(
            commit ->
                assertThat(commit).isCompletedWithValue(new Response.Committed(expectedOffset, 1)));
  }

  private AsyncAttemptWriter openSuccessor(String stream, String producer) {
    AsyncAttemptWriter writer =
        client.openAttempt(
            AttemptSpec.builder(stream, new Epoch(1, 2, 1), group.getTimeMs())
                .producer(producer)
                .ordered(true)
                .build(),
            new AttemptListener() {});
    assertThat(writer.tryAppend(RecordBatch.ofStrings("{}"))).isTrue();
    return writer;
  }

  private <T> T awaitResult(CompletableFuture<T> future) {
    assertThat(group.cluster.runUntil(future::isDone, Duration.ofMinutes(1))).isTrue();
    return future.join();
  }
}
