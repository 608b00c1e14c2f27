package io.epochstream.protocol;

/** An operation that the leader of one shard answers with one {@link Response}. */
public sealed interface Request permits Command, Query {
  /** Returns the point in the hash space that selects the shard. */
  @InternalApi
  long getRoutingHash();
}
