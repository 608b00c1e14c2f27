package io.epochstream.protocol;

/** One term of one shard's leadership. */
@InternalApi
public record ShardTerm(int shardId, long term) {}
