package io.epochstream.replication;

import static io.epochstream.replication.DigestStateMachine.CHILD_GROUP_ID;
import static io.epochstream.replication.StoredStateCheck.listUnrecoverableGroupIds;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.replication.GroupMetadata.State;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StoredStateCheckTest {
  private final TestCluster cluster = new TestCluster(1, 1, 1);
  private final TestNode node = cluster.getNode(1);

  @Test
  void onlyASoleVoterWithStateBelowItsMarkerIsUnrecoverable() {
    node.boot();
    writeMarker(1, 10, State.COMPLETE, List.of(1));
    writeMarker(2, 10, State.COMPLETE, List.of(1, 2, 3));
    writeMarker(3, 10, State.DELETED, List.of(1));

    assertThat(listUnrecoverableGroupIds(node.wal, 1, Map.of())).containsExactly(1);
    assertThat(listUnrecoverableGroupIds(node.wal, 1, Map.of(1, 9L))).containsExactly(1);
    assertThat(listUnrecoverableGroupIds(node.wal, 1, Map.of(1, 10L))).isEmpty();
  }

  @Test
  void childNeedsNoStateWhileItsParentReplaysTheSplit() {
    cluster.start();
    node.stateMachines.get(0).proposeSplit();
    cluster.waitUntil("the split", () -> node.getStatus(CHILD_GROUP_ID) != null);
    long parentIndex = node.wal.getSnapshotMarker(0).index();

    assertThat(node.wal.getSnapshotMarker(CHILD_GROUP_ID).index()).isGreaterThan(parentIndex);
    assertThat(listUnrecoverableGroupIds(node.wal, 1, Map.of(0, parentIndex))).isEmpty();
  }

  private void writeMarker(int groupId, long index, State state, List<Integer> voters) {
    new ReplicaLog(node.wal, groupId)
        .reset(
            new LogPosition(1, index), new Configuration(new Membership(voters, List.of())), state);
  }
}
