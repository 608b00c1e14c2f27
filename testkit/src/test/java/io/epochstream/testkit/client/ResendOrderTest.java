package io.epochstream.testkit.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The commits of different attempts on one stream reach a leader in call order. */
class ResendOrderTest extends ChannelFixture {
  private final List<Request> commits = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitsInFlightDoNotOvertakeThoseThatTheSameLeaderRefused(boolean viaFollower) {
    setLeaderPacketLoss("client", viaFollower ? 1 : 0);
    sendCommits(1, Duration.ofSeconds(5));
    Duration interval = Duration.ofNanos(20_000);

    // Node 1 refuses requests and then serves again, as it does at the end of a split.
    for (int i = 0; i < 20; i++) {
      sendCommits(50, interval);
      cluster.electLeader(/* leaderIndex= */ -1, 0);
      sendCommits(3, interval);
      cluster.electLeader(0, 0);
    }

    assertCommitsArrivedInOrder();
  }

  @ParameterizedTest
  @ValueSource(ints = {445, 745, 790, 1045, 1075, 1105, 1195})
  void commitsDoNotOvertakeThoseThatTimedOutAtARelay(int commitsDuringOutage) {
    setLeaderPacketLoss("client", 1);
    sendCommits(1, Duration.ofSeconds(5));

    setLeaderPacketLoss("node2", 1);
    setLeaderPacketLoss("node3", 1);
    sendCommits(commitsDuringOutage, Duration.ofMillis(10));
    setLeaderPacketLoss("node2", 0);
    sendCommits(300, Duration.ofMillis(10));

    assertCommitsArrivedInOrder();
  }

  private void sendCommits(int count, Duration interval) {
    for (int i = 0; i < count; i++) {
      Request commit =
          new Command.Commit(new AttemptId("s", "p" + commits.size(), ATTEMPT.epoch(), "w"));
      commits.add(commit);
      sendRequests(commit);
      cluster.scheduler.runFor(interval);
    }
  }

  private void assertCommitsArrivedInOrder() {
    cluster.runForMillis(10_000);
    assertThat(responses).hasSameSizeAs(commits).hasOnlyElementsOfType(Response.Committed.class);
    assertThat(cluster.requests.stream().distinct().map(commits::indexOf))
        .hasSameSizeAs(commits)
        .isSorted();
  }

  private void setLeaderPacketLoss(String host, double probability) {
    cluster.network.getLink(host, "node1").setConditions(probability, 0);
    cluster.network.getLink("node1", host).setConditions(probability, 0);
  }
}
