package io.epochstream.server.node;

import io.epochstream.controller.ControllerSettings;
import io.epochstream.protocol.Feature;
import io.epochstream.protocol.VersionRange;
import io.epochstream.replication.group.ReplicationSettings;
import io.epochstream.shard.state.ReplicaSettings;
import io.epochstream.storage.wal.WriteAheadLog;

/**
 * The settings of a {@link Node}.
 *
 * @param slowSyncNanos see {@link WriteAheadLog#enableBlockCopies}
 * @param featureLevels the levels at which the node may run
 */
public record NodeSettings(
    ReplicaSettings replica,
    ReplicationSettings replication,
    ControllerSettings controller,
    long logSegmentBytes,
    long slowSyncNanos,
    VersionRange featureLevels) {
  public NodeSettings(
      ReplicaSettings replica,
      ReplicationSettings replication,
      ControllerSettings controller,
      long logSegmentBytes) {
    this(
        replica,
        replication,
        controller,
        logSegmentBytes,
        WriteAheadLog.DEFAULT_SLOW_SYNC_NANOS,
        Feature.SUPPORTED_LEVELS);
  }

  public NodeSettings withFeatureLevels(VersionRange levels) {
    return new NodeSettings(
        replica, replication, controller, logSegmentBytes, slowSyncNanos, levels);
  }

  public NodeSettings withSlowSyncNanos(long nanos) {
    return new NodeSettings(
        replica, replication, controller, logSegmentBytes, nanos, featureLevels);
  }

  public NodeSettings withReplica(ReplicaSettings settings) {
    return new NodeSettings(
        settings, replication, controller, logSegmentBytes, slowSyncNanos, featureLevels);
  }
}
