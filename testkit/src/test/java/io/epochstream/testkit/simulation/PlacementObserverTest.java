package io.epochstream.testkit.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.controller.metadata.ShardDescriptor;
import io.epochstream.replication.group.Membership;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PlacementObserverTest {
  private final SimulatedCluster cluster = ClusterFixture.startCluster(1);
  private final PlacementObserver observer = cluster.placement;

  @BeforeEach
  void awaitSettledCluster() {
    cluster.pollCondition("a settled cluster", observer::isSettled);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void acceptsTheLossOfADescriptorWhoseMembersAreOutdated() {
    observer.observeRecord(createNextDescriptor(0, List.of(4)));
    assertThat(observer.listOutstandingWork()).isEmpty();
  }

  @Test
  void reportsTheLossOfADescriptorOfASplit() {
    observer.observeRecord(createNextDescriptor(7, List.of()));
    assertThat(observer.listOutstandingWork())
        .containsExactly("the nodes have lost a published record");
  }

  @Test
  void reportsEqualMapsThatDifferFromTheReplicas() {
    ShardDescriptor descriptor = createNextDescriptor(0, List.of(4));
    cluster.nodes.forEach(node -> requireNonNull(node.findMap()).mergeRecord(descriptor));
    assertThat(observer.listOutstandingWork()).contains("node1 has other members in group 1");
  }

  private ShardDescriptor createNextDescriptor(long rangeIndex, List<Integer> learners) {
    ShardDescriptor shard = requireNonNull(observer.map.findShard(1));
    return new ShardDescriptor(
        shard.version().createSuccessor(100),
        shard.id(),
        shard.startHash(),
        shard.endHash(),
        rangeIndex,
        new Membership(shard.membership().voters(), learners));
  }
}
