package io.epochstream.testkit.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.client.AsyncClient;
import io.epochstream.client.cluster.ChannelOptions;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import io.epochstream.runtime.DelayBudget;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ChannelBatchingTest extends ChannelFixture {
  @Test
  void lightlyLoadedNodeDelaysNothing() {
    openAttempt();
    for (int sequence = 0; sequence < 500; sequence++) {
      sendRequests(createAppend(sequence));
      cluster.runForMillis(2);
      assertThat(responses).hasSize(sequence + 1);
    }
  }

  @Test
  void underLoadAppendsLingerAndMerge() {
    openAttemptUnderLoad();
    sendRequests(createAppend(0));
    cluster.runForMillis(DelayBudget.LINGER_MS - 5);
    sendRequests(createAppend(1));
    assertThat(cluster.requests).isEmpty();

    cluster.runForMillis(8);
    assertThat(cluster.requests)
        .containsExactly(new Command.Append(ATTEMPT, 0, RecordBatch.ofStrings("0", "1")));
    assertThat(responses).hasSize(2).containsOnly(new Response.Appended(2));
  }

  @Test
  void flushAndPrepareEndTheLinger() {
    openAttemptUnderLoad();
    assertFlushAndPrepareAnsweredWithin(2);
  }

  @Test
  void acknowledgementDoesNotWaitForAnUnansweredQuery() {
    openAttemptUnderLoad();
    cluster.script = request -> request instanceof Query ? ScriptedCluster.NO_RESPONSE : null;
    sendRequests(new Query.Describe("other"));

    assertFlushAndPrepareAnsweredWithin(2);
  }

  @Test
  void lingerEndsWithTheLoad() {
    openAttemptUnderLoad();
    assertIdleNodeDelaysNothing();
  }

  @Test
  void clientWithoutLingerIsNeverDelayed() {
    client = cluster.createClient(ChannelOptions.DEFAULT.withLinger(Duration.ZERO));
    openAttemptUnderLoad();
    sendRequests(createAppend(0));
    cluster.runForMillis(2);
    assertThat(responses).hasSize(1);
  }

  @Test
  void floodOfOutcomesSharesFramesOnlyOnASlowNode() {
    generateLoad(new Command.Commit(ATTEMPT));
    assertThat(cluster.clientFrameCount).isGreaterThan(14_000);

    cluster.clientFrameCount = 0;
    cluster.responseDelayNanos = 20_000_000;
    generateLoad(new Command.Commit(ATTEMPT));
    assertThat(cluster.clientFrameCount).isLessThan(9_000);
  }

  @Test
  void saturatedNodeGetsMergedAppendsWhileOtherCommandsAreSent() {
    openAttemptOnSaturatedNode();
    Command otherCommit =
        new Command.Commit(new AttemptId("other", "workflow", ATTEMPT.epoch(), "w"));

    sendRequests(createAppend(0), otherCommit);
    cluster.runForMillis(60);
    sendRequests(createAppend(1));
    assertThat(cluster.requests).containsExactly(otherCommit);

    cluster.runForMillis(140);
    assertThat(cluster.requests)
        .containsExactly(
            otherCommit, new Command.Append(ATTEMPT, 0, RecordBatch.ofStrings("0", "1")));
    assertThat(responses).endsWith(new Response.Appended(2), new Response.Appended(2));
  }

  @Test
  void flushAndPrepareEndTheMergeWindow() {
    openAttemptOnSaturatedNode();
    // The node itself collects requests for up to 10 ms.
    assertFlushAndPrepareAnsweredWithin(12);
  }

  @Test
  void mergeWindowClosesWithTheLoad() {
    openAttemptOnSaturatedNode();
    assertIdleNodeDelaysNothing();
  }

  private void assertFlushAndPrepareAnsweredWithin(int timeoutMs) {
    sendRequests(createAppend(0));
    client.flush();
    cluster.runForMillis(timeoutMs);
    assertThat(responses).hasSize(1);

    sendRequests(createAppend(1), new Command.Prepare(ATTEMPT, 2, false));
    cluster.runForMillis(timeoutMs);
    assertThat(responses).hasSize(3).endsWith(new Response.Done());
  }

  private void assertIdleNodeDelaysNothing() {
    cluster.runForMillis(2000);
    for (int sequence = 0; sequence < 3; sequence++) {
      sendRequests(createAppend(sequence));
      cluster.runForMillis(2);
    }
    assertThat(responses).hasSize(3);
  }

  private void openAttemptOnSaturatedNode() {
    cluster.nodes.forEach(node -> node.sessions.setTargetAppendRate(2000));
    openAttemptUnderLoad();
    // The other clients still hold appends.
    cluster.runForMillis(120);
    cluster.requests.clear();
  }

  private void openAttemptUnderLoad() {
    openAttempt();
    generateLoad(new Command.Append(ATTEMPT, 0, RecordBatch.EMPTY));
    // The response carries the advice.
    sendRequests(OPEN);
    cluster.runForMillis(30);
    responses.clear();
    cluster.requests.clear();
  }

  /** Sends {@code request} 15,000 times within 1.5 s, from other clients. */
  private void generateLoad(Request request) {
    List<AsyncClient> workers = new ArrayList<>();
    for (int i = 0; i < (request instanceof Command.Append ? 300 : 20); i++) {
      workers.add(cluster.createClient(ChannelOptions.DEFAULT));
    }
    for (int i = 0; i < 15_000; i++) {
      workers.get(i % workers.size()).send(request, response -> {});
      cluster.scheduler.runFor(Duration.ofNanos(100_000));
    }
  }
}
