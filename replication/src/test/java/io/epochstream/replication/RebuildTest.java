package io.epochstream.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.replication.group.GroupStatus.Role;
import io.epochstream.replication.group.ReplicationSettings;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 1 returns with an empty disk, and copies its last group slowly. */
class RebuildTest {
  /** About four times the rate at which the log of one group grows. */
  private static final int COPY_BYTES_PER_SECOND = 80 << 10;

  /** The snapshot takes 200 s, and the log behind it outlasts the source's pinned snapshot. */
  @Test
  void slowRebuildNeedsOneSnapshot() {
    TestCluster cluster =
        startRebuild(/* groupCount= */ 1, /* secondsPerPage= */ 25, 25 * COPY_BYTES_PER_SECOND);
    cluster.runMillis(330_000);

    cluster.awaitProgress();
    assertThat(cluster.getChecker(0).installedSnapshotCount).isOne();
  }

  /** Each page takes 70 s, on the receiver's disk or in the source's throttle. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rebuildWithPagesSlowerThanTheInitialTimeoutFinishes(boolean hasSlowDisk) {
    TestCluster cluster =
        hasSlowDisk
            ? startRebuild(/* groupCount= */ 1, /* secondsPerPage= */ 70, /* pageBytes= */ 1)
            : startRebuild(
                /* groupCount= */ 1, /* secondsPerPage= */ 0, 70 * COPY_BYTES_PER_SECOND);
    cluster.proposalIntervalNanos = TimeUnit.SECONDS.toNanos(5);

    cluster.runMillis(1_000_000);

    assertThat(cluster.getNode(1).isRecovered()).isTrue();
  }

  /** The source counts as failed during each frame that takes over 1 s. */
  @ParameterizedTest
  @ValueSource(ints = {1500, 3500, 6000})
  void rebuildOverASlowLinkFinishes(int pageTransferMs) {
    TestCluster cluster = new TestCluster(1, 3, 1).start();
    cluster.runMillis(5000);
    cluster.proposing = false;
    cluster.getNode(1).crash();
    cluster.getNode(1).eraseDisk();
    cluster.runMillis(500);
    cluster.network.bytesPerSecond = 300_000;
    cluster.restartNode(1);
    cluster.nodes.forEach(node -> node.stateMachines.get(0).pageBytes = 300 * pageTransferMs);

    cluster.runMillis(120_000);

    assertThat(cluster.getNode(1).isRecovered()).isTrue();
  }

  @Test
  void stalledRebuildRetainsABoundedLog() {
    TestCluster cluster =
        startRebuild(/* groupCount= */ 2, /* secondsPerPage= */ 1000, /* pageBytes= */ 1);
    cluster.runMillis(60_000);

    assertThat(cluster.nodes)
        .allMatch(node -> node.wal.getSizeBytes() < 9 * cluster.settings.retainedLogBytes());
  }

  @Test
  void nodeLeadsNothingUntilAllItsVotersAreRebuilt() {
    TestCluster cluster =
        startRebuild(/* groupCount= */ 2, /* secondsPerPage= */ 2, /* pageBytes= */ 20_000);
    cluster.runMillis(15_000);

    assertThat(cluster.getNode(1).getStatus(1).role()).isEqualTo(Role.RECOVERING);
    assertThat(cluster.getNode(1).getStatus(0).role()).isEqualTo(Role.FOLLOWER);
    cluster.awaitPreferredLeaders();
  }

  private static TestCluster startRebuild(int groupCount, int secondsPerPage, int pageBytes) {
    TestCluster cluster = new TestCluster(1, 3, groupCount);
    cluster.proposalIntervalNanos *= 4;
    cluster.entryBytes *= 4;
    ReplicationSettings base = cluster.settings;
    cluster.settings =
        new ReplicationSettings(
            base.failureTimeout(),
            base.diskStallTimeout(),
            base.suspensionDelay(),
            base.balanceWindow(),
            base.checkpointBytes(),
            base.retainedLogBytes(),
            base.outageLogBytes(),
            base.logCacheBytes(),
            COPY_BYTES_PER_SECOND,
            COPY_BYTES_PER_SECOND);
    cluster.start().runMillis(5000);
    cluster.getNode(1).crash();
    cluster.getNode(1).eraseDisk();
    cluster.runMillis(500);
    // Node 3 leads, but node 2 has an equal log and the lower id.
    cluster.getNode(2).service.transferLeadership(0, 3);
    cluster.waitUntil("the transfer", () -> cluster.isLeading(3, 0));
    cluster.proposing = false;
    cluster.runMillis(100);
    cluster.restartNode(1);
    cluster.nodes.forEach(node -> node.stateMachines.get(groupCount - 1).pageBytes = pageBytes);
    cluster.getNode(1).stateMachines.get(groupCount - 1).pageWriteDelayNanos =
        TimeUnit.SECONDS.toNanos(secondsPerPage);
    cluster.runMillis(500);
    cluster.proposing = true;
    return cluster;
  }
}
