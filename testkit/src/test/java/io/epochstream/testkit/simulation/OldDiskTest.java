package io.epochstream.testkit.simulation;

import static io.epochstream.testkit.simulation.ClusterFixture.setDisconnected;
import static io.epochstream.testkit.simulation.ClusterFixture.setIsolated;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.epochstream.replication.group.GroupStatus;
import io.epochstream.replication.group.GroupStatus.Role;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** Scripts in which replica B returns with an old disk, each with and without a planted bug. */
class OldDiskTest {
  /**
   * The tail offsets that a reader gets while A is cut off and after it returns, or -1 for none.
   */
  private record TailOffsets(long withoutA, long withA) {}

  private record VoteOutcome(long tailOffset, boolean reportsLostCommit) {}

  @Test
  void staleMajorityServesNothingUntilTheThirdReplicaReturns() {
    for (long seed = 1; seed <= 10; seed++) {
      assertThat(runScript(seed)).as("seed %d", seed).isEqualTo(new TailOffsets(-1, 2));
    }
  }

  @Test
  void staleMajorityLosesTheCommitWithoutTheRecoveryRule() throws Exception {
    PlantedBug.NO_RECOVERY_RULE.runPlanted(() -> assertThat(runScript(1).withoutA()).isEqualTo(1));
  }

  @Test
  void forgottenVoteLosesNoCommit() {
    assertThat(runForgottenVoteScript()).isEqualTo(new VoteOutcome(2, false));
  }

  /** C leads without the commit, so A and B report its loss and refuse to follow. */
  @Test
  void forgottenVoteLosesACommitWithoutTermAdoption() throws Exception {
    PlantedBug.NO_TERM_ADOPTION.runPlanted(
        () -> assertThat(runForgottenVoteScript()).isEqualTo(new VoteOutcome(-1, true)));
  }

  /**
   * C holds B's vote, and waits for the fsync of its own. B forgets that vote, and commits a second
   * record with the old leader A before C wins.
   */
  private static VoteOutcome runForgottenVoteScript() {
    try (SimulatedCluster cluster = ClusterFixture.startCluster(1)) {
      ScriptedClient client = new ScriptedClient(cluster);
      client.commitRecord(1);
      cluster.runFor(Duration.ofSeconds(3));
      List<Integer> voters = getShardStatus(cluster.getNode(1)).membership().voters();
      SimulatedNode nodeA = cluster.getNode(voters.get(0));
      List<SimulatedNode> followers = voters.stream().skip(1).map(cluster::getNode).toList();
      List<NodeStorage> oldStorages =
          followers.stream().map(node -> node.getStorage().copy()).toList();

      // C is the successor that A has designated.
      followers.forEach(node -> node.getProcess().setDiskStalled(true));
      nodeA.getProcess().setPaused(true);
      Predicate<SimulatedNode> isCandidate = node -> getShardStatus(node).role() == Role.CANDIDATE;
      cluster.awaitCondition("C's campaign", () -> followers.stream().anyMatch(isCandidate));
      int indexOfB = isCandidate.test(followers.get(0)) ? 1 : 0;
      SimulatedNode nodeB = followers.get(indexOfB);
      SimulatedNode nodeC = followers.get(1 - indexOfB);
      NodeStorage oldStorage = oldStorages.get(indexOfB);
      nodeB.getProcess().setDiskStalled(false);
      setDisconnected(cluster, nodeA, nodeC.getHost(), true);
      cluster.runFor(Duration.ofMillis(80));

      nodeB.replaceStorage(oldStorage);
      nodeB.start();
      cluster.awaitCondition(
          "C's probe reply",
          () ->
              nodeB.hasRole(Role.RECOVERING)
                  && getShardStatus(nodeB).awaitedNodeIds().equals(List.of(nodeA.getId())));
      setDisconnected(cluster, nodeB, nodeC.getHost(), true);
      nodeA.getProcess().setPaused(false);
      client.commitRecord(2);

      setIsolated(cluster, nodeA, true);
      setDisconnected(cluster, nodeB, nodeC.getHost(), false);
      cluster.network.resetConnections(nodeB.getHost(), 1);
      cluster.network.resetConnections(nodeC.getHost(), 1);
      nodeC.getProcess().setDiskStalled(false);
      cluster.runFor(Duration.ofSeconds(1));
      setIsolated(cluster, nodeA, false);
      return new VoteOutcome(
          client.readTailOffset(),
          cluster.nodes.stream().anyMatch(node -> !getShardStatus(node).lostNodeIds().isEmpty()));
    }
  }

  private static GroupStatus getShardStatus(SimulatedNode node) {
    return Iterables.getLast(node.getGroupStatuses());
  }

  /** The only replica that holds a commit is cut off, and the other two have no trace of it. */
  private static TailOffsets runScript(long seed) {
    try (SimulatedCluster cluster = ClusterFixture.startCluster(seed)) {
      ScriptedClient client = new ScriptedClient(cluster);
      SimulatedNode nodeA = cluster.getNode(1);
      SimulatedNode nodeB = cluster.getNode(2);
      SimulatedNode nodeC = cluster.getNode(3);
      client.commitRecord(1);
      cluster.runFor(Duration.ofSeconds(1));
      NodeStorage oldStorage = nodeB.getStorage().copy();

      setIsolated(cluster, nodeC, true);
      client.commitRecord(2);
      // Frames that carry the commit must not reach C when it returns.
      cluster.network.resetConnections(nodeC.getHost(), 1);
      nodeB.replaceStorage(oldStorage);
      nodeB.start();
      setIsolated(cluster, nodeC, false);
      setIsolated(cluster, nodeA, true);
      long withoutA = client.readTailOffset();
      setIsolated(cluster, nodeA, false);
      return new TailOffsets(withoutA, withoutA < 0 ? client.readTailOffset() : -1);
    }
  }
}
