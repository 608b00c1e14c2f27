package io.epochstream.server.node;

import io.epochstream.controller.ControllerSettings;
import io.epochstream.protocol.Feature;
import io.epochstream.protocol.VersionRange;
import io.epochstream.replication.ReplicationSettings;
import io.epochstream.shard.ReplicaSettings;

/**
 * The settings of a {@link Node}.
 *
 * @param featureLevels the levels at which the node may run
 */
public record NodeSettings(
    ReplicaSettings replica,
    ReplicationSettings replication,
    ControllerSettings controller,
    long logSegmentBytes,
    VersionRange featureLevels) {
  public NodeSettings(
      ReplicaSettings replica,
      ReplicationSettings replication,
      ControllerSettings controller,
      long logSegmentBytes) {
    this(replica, replication, controller, logSegmentBytes, Feature.SUPPORTED_LEVELS);
  }

  public NodeSettings withFeatureLevels(VersionRange levels) {
    return new NodeSettings(replica, replication, controller, logSegmentBytes, levels);
  }
}
