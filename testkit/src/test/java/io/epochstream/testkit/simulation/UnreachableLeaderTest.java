package io.epochstream.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.client.cluster.ChannelOptions;
import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamChange;
import io.epochstream.replication.group.ReplicationSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A client that reaches only the followers of a working leader. */
class UnreachableLeaderTest {
  private static final String HOST = "client";

  private final SimulatedCluster cluster =
      ClusterFixture.startFixedCluster(ReplicationSettings.DEFAULTS);
  private final SimulatedNode leader = ClusterFixture.getVoter(cluster, 1, 0);
  private final SimulatedClient client = cluster.addClient(HOST);
  private final ClusterChannel channel = client.openChannel(ChannelOptions.DEFAULT);
  private final List<Object> tailEvents = new ArrayList<>();

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({"1,1", "1,0", "0,1"})
  void followerServesRequestsAndTailsUntilTheLinkHeals(int outboundLoss, int inboundLoss) {
    subscribeToStream();
    assertAttemptCommitsWithin(1, Duration.ofSeconds(1));

    cluster.network.getLink(HOST, leader.getHost()).setConditions(outboundLoss, 0);
    cluster.network.getLink(leader.getHost(), HOST).setConditions(inboundLoss, 0);
    assertAttemptCommitsWithin(2, Duration.ofSeconds(2));
    assertPlainCommandsSucceed();
    cluster.runFor(Duration.ofSeconds(10));
    assertAttemptCommitsWithin(3, Duration.ofMillis(200));

    ClusterFixture.setDisconnected(cluster, leader, HOST, false);
    cluster.runFor(Duration.ofSeconds(10));
    cluster.nodes.stream()
        .filter(node -> !node.equals(leader))
        .forEach(node -> ClusterFixture.setDisconnected(cluster, node, HOST, true));
    assertAttemptCommitsWithin(4, Duration.ofMillis(200));
  }

  @Test
  void followerServesClientThatNeverReachedTheLeader() {
    ClusterFixture.setDisconnected(cluster, leader, HOST, true);
    subscribeToStream();
    assertAttemptCommitsWithin(1, Duration.ofSeconds(1));
    assertPlainCommandsSucceed();
  }

  @Test
  void requestedPageSizeDoesNotDelayTheSwitchToFollower() {
    subscribeToStream();
    assertAttemptCommitsWithin(1, Duration.ofSeconds(1));

    cluster.network.getLink(HOST, leader.getHost()).setConditions(1, 0);
    cluster.network.getLink(leader.getHost(), HOST).setConditions(1, 0);
    assertThat(sendRequests(Duration.ofSeconds(2), new Query.Read("s", 0, 0, 1 << 20)))
        .singleElement()
        .isNotInstanceOf(Response.Refused.class);
  }

  @Test
  void requestedPageSizeDoesNotDelayTheEndOfAnUnansweredPlainAppend() {
    subscribeToStream();
    assertAttemptCommitsWithin(1, Duration.ofSeconds(1));

    cluster.network.getLink(HOST, leader.getHost()).setConditions(1, 0);
    cluster.network.getLink(leader.getHost(), HOST).setConditions(1, 0);
    RecordBatch records = RecordBatch.ofStrings("a");
    assertThat(
            sendRequests(
                Duration.ofSeconds(4),
                new Command.PlainAppend("s", 7, "text/plain", records, false, null, null),
                new Query.Read("other", 0, 0, 1 << 20)))
        .hasSize(2);
  }

  private void assertAttemptCommitsWithin(int task, Duration limit) {
    AttemptId id = new AttemptId("s", AttemptId.DEFAULT_PRODUCER, new Epoch(1, task, 1), "w");
    List<Response> responses =
        sendRequests(
            limit,
            new Command.Open(id, client.loop.currentTimeMillis(), List.of(), 0, "text/plain", ""),
            new Command.Append(id, 0, RecordBatch.ofStrings("a")),
            new Command.Prepare(id, 1, false),
            new Command.Commit(id));
    assertThat(responses).endsWith(new Response.Committed(task - 1, 1));
    assertThat(tailEvents).noneMatch(Response.class::isInstance);
    assertThat(getTailOffset()).isEqualTo(task);
  }

  private long getTailOffset() {
    Object last = tailEvents.get(tailEvents.size() - 1);
    return last instanceof StreamChange.Snapshot snapshot && snapshot.stream() != null
        ? snapshot.stream().nextOffset()
        : ((StreamChange.Committed) last).offset() + 1;
  }

  private void assertPlainCommandsSucceed() {
    RecordBatch records = RecordBatch.ofStrings("a");
    assertThat(
            sendRequests(
                Duration.ofMillis(500),
                new Command.Create("plain", "text/plain", Expiry.NEVER, records, false),
                new Command.PlainAppend("plain", "text/plain", records, false, null, null),
                new Command.Delete("plain", 0),
                new Query.Read("s", 0, 0, 1024)))
        .hasSize(4)
        .noneMatch(Response.Refused.class::isInstance);
  }

  private List<Response> sendRequests(Duration duration, Request... requests) {
    List<Response> responses = new ArrayList<>();
    client.loop.execute(
        () -> List.of(requests).forEach(request -> channel.send(request, responses::add)));
    cluster.runFor(duration);
    return responses;
  }

  private void subscribeToStream() {
    ClusterChannel.Subscriber subscriber =
        new ClusterChannel.Subscriber() {
          @Override
          public void onChange(StreamChange change) {
            tailEvents.add(change);
          }

          @Override
          public void onFailure(Response.Refused refusal) {
            tailEvents.add(refusal);
          }
        };
    client.loop.execute(() -> channel.subscribe("s", /* provisional= */ false, subscriber));
  }
}
