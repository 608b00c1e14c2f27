package io.epochstream.protocol;

/**
 * A node's knowledge of who leads a shard. The highest term wins; {@code nodeId} is 0 if unknown.
 */
@InternalApi
public record ShardLeader(int shardId, long term, int nodeId) {}
