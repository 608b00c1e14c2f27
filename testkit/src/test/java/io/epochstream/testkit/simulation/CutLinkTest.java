package io.epochstream.testkit.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamChange;
import io.epochstream.testsupport.simulation.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Cuts only the link between a reader's node and the leader. All times are simulated. */
class CutLinkTest implements ClusterChannel.Subscriber {
  private static final Duration MAX_SILENCE = Duration.ofMillis(2500);

  private final Scheduler scheduler = new Scheduler(1);
  private final List<String> logLines = new ArrayList<>();
  private final Trace trace =
      new Trace(
          scheduler,
          line -> {
            if (line.contains(" has waited ")) {
              logLines.add(line);
            }
          });
  private final SimulatedCluster cluster =
      new SimulatedCluster(scheduler, trace, SimulationSettings.drawSettings(scheduler, 4, 3, 1));
  private final ScriptedClient writer = new ScriptedClient(cluster);
  private final List<Long> committedOffsets = new ArrayList<>();
  private final List<ErrorCode> failures = new ArrayList<>();

  /** Starts after the record that precedes the tail. */
  private long tailOffset = 1;

  @BeforeEach
  void createStream() {
    writer.commitRecord(1);
    cluster.runFor(Duration.ofSeconds(3));
  }

  @AfterEach
  void closeTrace() {
    trace.close();
  }

  @ParameterizedTest
  @CsvSource({
    "true, 1, 1",
    "true, 1, 0",
    "true, 0, 1",
    "false, 1, 1",
    "false, 1, 0",
    "false, 0, 1"
  })
  void tailIsServedOrEnded(boolean hasReplica, double lossToLeader, double lossFromLeader) {
    SimulatedNode node = openTail(hasReplica);
    setLoss(node, lossToLeader, lossFromLeader);

    // The leader stops sending to a follower that has not acknowledged many entries.
    for (int task = 2; task < 200 && failures.isEmpty(); task++) {
      writer.commitRecord(task);
      cluster.runFor(Duration.ofMillis(100));
      if (!committedOffsets.contains(task - 1L)) {
        cluster.runFor(MAX_SILENCE);
        assertThat(committedOffsets.contains(task - 1L) || !failures.isEmpty())
            .as("commit %s was delivered, or the tail has ended", task)
            .isTrue();
      }
    }
    assertThat(failures).isSubsetOf(ErrorCode.UNAVAILABLE);
    assertThat(hasReplica || failures.isEmpty()).as("a follower serves the tail").isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void tailSurvivesIdlenessAndAShortInterruption(boolean hasReplica) {
    SimulatedNode node = openTail(hasReplica);
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(logLines).isEmpty();

    setLoss(node, 1, 1);
    cluster.runFor(Duration.ofMillis(600));
    setLoss(node, 0, 0);
    writer.commitRecord(2);
    cluster.runFor(MAX_SILENCE);

    assertThat(failures).isEmpty();
    assertThat(committedOffsets).containsExactly(1L);
  }

  @Test
  void lateRequestsAndTailsAreLoggedOnceWithTheirCause() {
    SimulatedNode node = openTail(/* hasReplica= */ false);
    GatewayChannel.Gateway gateway = requireNonNull(node.findGateway());
    setLoss(node, 1, 1);
    for (int i = 0; i < 100; i++) {
      gateway
          .loop()
          .execute(() -> gateway.channel().send(new Query.Describe("a\nb"), response -> {}));
    }

    cluster.runFor(Duration.ofSeconds(3));

    assertThat(logLines)
        .allMatch(line -> line.contains(getVoter(0).getHost()) && line.contains("(silent for"))
        .satisfiesExactlyInAnyOrder(
            line ->
                assertThat(line)
                    .containsPattern(
                        "Describe on stream \"a\\?b\" has waited 1\\d{3} ms for a response from .*"),
            line -> assertThat(line).contains("A tail on stream \"stream\" has waited"));
  }

  @Test
  void leaderLogsThatItWaitsForTheDisks() {
    cluster.nodes.forEach(node -> node.getProcess().setDiskStalled(true));
    scheduler.schedule(
        Duration.ofSeconds(2).toNanos(),
        () -> cluster.nodes.forEach(node -> node.getProcess().setDiskStalled(false)));

    writer.commitRecord(2);

    assertThat(logLines)
        .anyMatch(line -> line.matches(".*A log entry of shard 1 .* for an fsync on a majority.*"));
  }

  private SimulatedNode openTail(boolean hasReplica) {
    SimulatedNode node =
        hasReplica
            ? getVoter(1)
            : cluster.nodes.stream()
                .filter(other -> !getVoterIds().contains(other.getId()))
                .findFirst()
                .orElseThrow();
    GatewayChannel.Gateway gateway = requireNonNull(node.findGateway());
    gateway.loop().execute(() -> gateway.channel().subscribe(ScriptedClient.STREAM, false, this));
    cluster.runFor(Duration.ofSeconds(1));
    return node;
  }

  private void setLoss(SimulatedNode node, double lossToLeader, double lossFromLeader) {
    String leaderHost = getVoter(0).getHost();
    cluster.network.getLink(node.getHost(), leaderHost).setConditions(lossToLeader, 0);
    cluster.network.getLink(leaderHost, node.getHost()).setConditions(lossFromLeader, 0);
  }

  private List<Integer> getVoterIds() {
    return requireNonNull(cluster.placement.map.findShard(1)).membership().voters();
  }

  private SimulatedNode getVoter(int index) {
    return cluster.getNode(getVoterIds().get(index));
  }

  @Override
  public void onChange(StreamChange change) {
    if (change instanceof StreamChange.Committed committed) {
      committedOffsets.add(committed.offset());
      tailOffset = committed.offset() + 1;
    } else if (change instanceof StreamChange.Snapshot snapshot) {
      // A tail that moves to another replica learns the commits in between from its snapshot.
      long nextOffset = requireNonNull(snapshot.stream()).nextOffset();
      LongStream.range(tailOffset, nextOffset).forEach(committedOffsets::add);
      tailOffset = nextOffset;
    }
  }

  @Override
  public void onFailure(Response.Refused refusal) {
    failures.add(refusal.code());
  }
}
