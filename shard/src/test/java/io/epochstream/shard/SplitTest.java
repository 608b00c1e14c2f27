package io.epochstream.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.protocol.Response;
import io.epochstream.protocol.ShardRoute;
import io.epochstream.protocol.StreamHash;
import io.epochstream.shard.state.ReplicaSettings;
import io.epochstream.storage.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SplitTest implements RangeListener {
  private static final long SPLIT_HASH = StreamHash.END / 2;
  private static final ShardRoute CHILD_ROUTE =
      new ShardRoute(7, SPLIT_HASH, StreamHash.END, List.of());

  private final TestShard parent = new TestShard(2, ReplicaSettings.DEFAULT, 1);
  private final TestReplica node = parent.getLeader();
  private final List<TestAttempt> parentAttempts = createAttempts(/* inChild= */ false);
  private final List<TestAttempt> childAttempts = createAttempts(/* inChild= */ true);
  private ShardReplica child;
  private Runnable proceed;
  private int rangeChangeCount;
  private int usedShardId = -1;

  @BeforeEach
  void prepareStreams() {
    parent.nodes.get(1).receivesEntries = false;
    parent.nodes.forEach(member -> member.replica.setRangeListener(this));
    for (List<TestAttempt> attempts : List.of(parentAttempts, childAttempts)) {
      parent.execute(attempts.stream().map(TestAttempt::open).toList());
      parent.execute(attempts.get(0).append(0, "a"), attempts.get(0).prepare(1));
    }
  }

  @Override
  public void onSplit(long index, ShardReplica newChild, Runnable newProceed) {
    assertThat(newChild.getAppliedIndex()).isEqualTo(index);
    child = newChild;
    proceed = newProceed;
  }

  @Override
  public void onRangeChanged() {
    rangeChangeCount++;
  }

  @Override
  public boolean isShardIdInUse(int shardId) {
    return shardId == usedShardId;
  }

  @Test
  void splitWaitsWhileTheNodeHasAReplicaWithTheChildId() {
    usedShardId = 7;
    assertThat(node.replica.proposeSplit(7, SPLIT_HASH)).isTrue();
    parent.runUntilIdle();
    parent.runFor(1000);
    assertThat(child).isNull();
    assertThat(node.replica.getRangeIndex()).isZero();

    usedShardId = -1;
    parent.runFor(1000);
    proceed.run();
    parent.runUntilIdle();

    assertThat(child.getRoute().id()).isEqualTo(7);
    assertThat(rangeChangeCount).isOne();
    assertThat(parent.call(parentAttempts.get(0).commit())).isEqualTo(new Response.Committed(0, 1));
  }

  @Test
  void noOperationFollowsTheSplitEntryUntilTheRangeIsNarrow() {
    RecordingSubscriber subscriber =
        new RecordingSubscriber(parent, childAttempts.get(0).id().stream(), false);
    List<Response> before = parent.submit(childAttempts.get(1).append(0, "a"));
    assertThat(node.replica.proposeSplit(7, SPLIT_HASH)).isTrue();
    assertThat(node.replica.proposeSplit(8, SPLIT_HASH / 2)).isFalse();
    List<Response> after = parent.submit(childAttempts.get(1).append(1, "b"));
    parent.runUntilIdle();
    proceed.run();
    parent.runUntilIdle();

    assertThat(before).containsExactly(new Response.Appended(1));
    assertThat(after).containsExactly(new Response.NotLeader(false));
    assertThat(subscriber.ended).isTrue();
    assertThat(parent.call(childAttempts.get(0).commit())).isEqualTo(new Response.NotLeader(false));
    assertThat(node.replica.getRangeIndex()).isEqualTo(parent.log.size());
    assertThat(rangeChangeCount).isEqualTo(1);
    assertThat(node.replica.isSplitting() || child.isSplitting()).isFalse();
    assertThat(parent.call(parentAttempts.get(0).commit())).isEqualTo(new Response.Committed(0, 1));
  }

  @Test
  void bothHalvesKeepTheirRecordsAndDeadlines() {
    reachSplit();
    proceed.run();
    parent.runUntilIdle();
    TestShard reopenedChild =
        new TestShard(List.of(node.store), CHILD_ROUTE, ReplicaSettings.DEFAULT, 2);
    long operationCount = node.replica.getAppliedOperationCount();
    parent.runFor(TimeUnit.HOURS.toMillis(2));
    reopenedChild.runFor(TimeUnit.HOURS.toMillis(2));

    // A prepare leaves the stream's deadline in place, so each stream has one maintenance run.
    assertThat(node.replica.getAppliedOperationCount() - operationCount)
        .isEqualTo(parentAttempts.size());
    assertThat(reopenedChild.getLeader().replica.getAppliedOperationCount())
        .isEqualTo(childAttempts.size());
    assertThat(reopenedChild.listAttempts(0, 10)).containsExactly(childAttempts.get(0).id());
    assertThat(node.dumpRows(Table.STATE))
        .as("deadline rows")
        .noneMatch(row -> row.startsWith("D"));
    reopenedChild.execute(childAttempts.get(0).commit());
    assertThat(reopenedChild.readStream(childAttempts.get(0).id().stream(), 100))
        .containsExactly("a");
  }

  @Test
  void crashBeforeTheRowsAreWrittenReplaysTheSplit() {
    reachSplit();
    List<Long> checkpoints = new ArrayList<>();
    node.replica.writeCheckpoint(checkpoints::add);
    child.writeCheckpoint(checkpoints::add);
    parent.runUntilIdle();
    assertThat(checkpoints).isEmpty();

    node.store.flush();
    parent.crashNode(0);
    ShardReplica restarted = parent.getLeader().replica;
    assertThat(restarted.getRoute().endHash()).isEqualTo(StreamHash.END);
    restarted.setRangeListener(this);
    parent.runUntilIdle();
    child.attach(parent.getLeader());
    child.apply(parent.log.size(), new byte[0]);
    restarted.writeCheckpoint(checkpoints::add);
    child.writeCheckpoint(checkpoints::add);
    proceed.run();
    parent.runUntilIdle();

    assertThat(checkpoints).hasSize(2).containsOnly((long) parent.log.size());
    assertThat(listStoredRoutes())
        .containsExactly(new ShardRoute(0, 0, SPLIT_HASH, List.of()), CHILD_ROUTE);
    parent.execute(parentAttempts.get(0).commit());
  }

  @Test
  void parentDeletedDuringTheSplitLeavesOnlyTheChild() {
    reachSplit();
    node.replica.delete(() -> {});
    parent.runUntilIdle();
    proceed.run();
    parent.runUntilIdle();
    assertThat(listStoredRoutes()).containsExactly(CHILD_ROUTE);

    List<Long> sizes = new ArrayList<>();
    child.estimateStoredBytes(sizes::add);
    parent.runUntilIdle();
    child.delete(() -> child.estimateStoredBytes(sizes::add));
    parent.runUntilIdle();
    assertThat(sizes.get(0)).isGreaterThan(100_000);
    assertThat(sizes.get(1)).isZero();
    assertThat(node.dumpRows(Table.STATE)).isEmpty();
    assertThat(node.dumpRows(Table.CHUNKS)).isEmpty();

    ShardReplica.createEmpty(node.context, CHILD_ROUTE, 42);
    parent.runUntilIdle();
    assertThat(ShardReplica.openStored(node.context))
        .extracting(ShardReplica::getMinStateIndex)
        .containsExactly(42L);
  }

  @Test
  void snapshotNarrowsAReplicaThatMissedTheSplit() {
    reachSplit();
    proceed.run();
    parent.runUntilIdle();
    TestReplica follower = parent.nodes.get(1);
    assertThat(parent.transferSnapshot(follower, 10)).isTrue();

    assertThat(rangeChangeCount).isEqualTo(2);
    assertThat(follower.replica.getRoute()).isEqualTo(new ShardRoute(0, 0, SPLIT_HASH, List.of()));
    assertThat(follower.replica.getRangeIndex()).isEqualTo(node.replica.getRangeIndex());
    assertThat(follower.dumpRows(Table.CHUNKS)).hasSize(1);
  }

  private void reachSplit() {
    assertThat(node.replica.proposeSplit(CHILD_ROUTE.id(), SPLIT_HASH)).isTrue();
    parent.runUntilIdle();
    node.receivesEntries = false;
  }

  private List<ShardRoute> listStoredRoutes() {
    return ShardReplica.openStored(node.context).stream().map(ShardReplica::getRoute).toList();
  }

  private static List<TestAttempt> createAttempts(boolean inChild) {
    return IntStream.range(0, 5_000)
        .mapToObj(i -> "s" + i)
        .filter(name -> (StreamHash.hashName(name) >= SPLIT_HASH) == inChild)
        .map(name -> new TestAttempt(name, 1, 1))
        .toList();
  }
}
