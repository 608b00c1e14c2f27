package io.epochstream.server.node;

import io.epochstream.replication.ReplicationSettings;
import io.epochstream.server.shard.ReplicaSettings;

/** The settings of a {@link Node}. */
public record NodeSettings(
    ReplicaSettings replica, ReplicationSettings replication, long logSegmentBytes) {}
