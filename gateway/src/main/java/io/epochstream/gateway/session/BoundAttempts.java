package io.epochstream.gateway.session;

import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamHash;
import io.epochstream.shard.AttemptHandle;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What all commands of an attempt have in common, by the handle of one connection. Parallel arrays
 * spare each append the cache miss of an object per attempt.
 */
final class BoundAttempts {
  private long[] routingHashes = {};
  private AttemptHandle[] shardHandles = {};

  /** Null until an attempt is refused, so that an append reads one array less. */
  private @Nullable Map<Integer, Response.Refused> refusals;

  /**
   * Binds {@code handle}. {@code refusal} explains why all its commands are refused, or is null.
   */
  void bindAttempt(int handle, AttemptId id, Response.@Nullable Refused refusal) {
    if (handle >= routingHashes.length) {
      int capacity = Math.max(16, 2 * handle);
      routingHashes = Arrays.copyOf(routingHashes, capacity);
      shardHandles = Arrays.copyOf(shardHandles, capacity);
    }
    routingHashes[handle] = StreamHash.hashName(id.stream());
    shardHandles[handle] = new AttemptHandle();
    if (refusals == null && refusal != null) {
      refusals = new HashMap<>();
    }
    if (refusals != null) {
      refusals.compute(handle, (key, previous) -> refusal);
    }
  }

  long getRoutingHash(int handle) {
    return routingHashes[handle];
  }

  AttemptHandle getShardHandle(int handle) {
    return shardHandles[handle];
  }

  Response.@Nullable Refused findRefusal(int handle) {
    return refusals == null ? null : refusals.get(handle);
  }
}
