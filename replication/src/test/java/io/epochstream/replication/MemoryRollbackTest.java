package io.epochstream.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.replication.group.GroupStatus.Role;
import io.epochstream.testsupport.KnownIssues;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Nodes 1 and 2 commit entries that node 3 misses. Node 1 then fails, and node 2 resumes from a
 * {@link MemoryImage} without those entries.
 */
class MemoryRollbackTest {
  private final TestCluster cluster = new TestCluster(1, 3, 1).start();
  private final TestNode second = cluster.getNode(2);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resumedNodeRecoversBeforeItVotes(boolean restartsAfterImage) throws Exception {
    cluster.runMillis(500);
    MemoryImage image = new MemoryImage(cluster, second);
    if (restartsAfterImage) {
      cluster.restartNode(2);
    }
    cluster.runMillis(1000);
    commitWithoutThirdNode();
    resumeWithoutLeader(image);

    assertThat(cluster.findLeader(0)).isEmpty();
    assertThat(second.getStatus(0).role()).isEqualTo(Role.RECOVERING);
    assertThat(second.getStatus(0).awaitedNodeIds()).containsExactly(1);

    cluster.proposing = true;
    cluster.restartNode(1);
    cluster.awaitProgress();
  }

  @Test
  void pauseAndReconnectionStartNoRecovery() {
    second.loop.pause(5_000_000_000L);
    cluster.runMillis(4900);
    cluster.getNode(1).crash();
    cluster.network.closeConnections(2);

    cluster.awaitProgress();
  }

  /** Nodes 2 and 3 have the same state as after a pause of node 2 in which nothing committed. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void peerThatHasNotHeardTheNodeSinceItsImageDetectsNothing(boolean outlastsSuspensionDelay)
      throws Exception {
    cluster.runMillis(500);
    cluster.isolateNode(3);
    cluster.runMillis(10);
    MemoryImage image = new MemoryImage(cluster, second);
    commitWithoutThirdNode();
    if (outlastsSuspensionDelay) {
      cluster.runMillis(2 * cluster.settings.suspensionDelay().toMillis());
    }
    // The checker would otherwise throw at the loss, before the assertion.
    cluster.getChecker(0).forgetEntriesAfter(0);
    resumeWithoutLeader(image);

    KnownIssues.expectFailure(
        "A memory image that was taken during a partition can lose writes",
        "empty Optional but was containing",
        () -> assertThat(cluster.findLeader(0)).isEmpty());
  }

  private void commitWithoutThirdNode() {
    cluster.isolateNode(3);
    long commitIndex = cluster.getNode(1).getStatus(0).commitIndex();
    cluster.runMillis(500);
    assertThat(cluster.getNode(1).getStatus(0).commitIndex()).isGreaterThan(commitIndex);
  }

  private void resumeWithoutLeader(MemoryImage image) throws Exception {
    cluster.proposing = false;
    cluster.network.discardConnections(3);
    cluster.getNode(1).crash();
    image.resumeNode();
    cluster.runMillis(5000);
  }
}
