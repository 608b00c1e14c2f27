package io.epochstream.server.node;

import io.epochstream.controller.ControllerSettings;
import io.epochstream.replication.ReplicationSettings;
import io.epochstream.shard.ReplicaSettings;

/** The settings of a {@link Node}. */
public record NodeSettings(
    ReplicaSettings replica,
    ReplicationSettings replication,
    ControllerSettings controller,
    long logSegmentBytes) {}
