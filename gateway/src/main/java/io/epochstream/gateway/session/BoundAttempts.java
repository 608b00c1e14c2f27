package io.epochstream.gateway.session;

import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.StreamHash;
import io.epochstream.shard.state.AttemptHandle;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What all commands of an attempt have in common, by the handle of one connection. Parallel arrays
 * spare each append the cache miss of an object per attempt.
 */
final class BoundAttempts {
  private long[] routingHashes = {};
  private AttemptHandle[] shardHandles = {};

  /** Null until an attempt is refused, so that an append reads one array less. */
  private @Nullable BitSet refusedHandles;

  /**
   * Binds {@code handle}. {@code acceptsAppends} is whether the attempt has valid names and the
   * permission to append.
   */
  void bindAttempt(int handle, AttemptId id, boolean acceptsAppends) {
    if (handle >= routingHashes.length) {
      int capacity = Math.max(16, 2 * handle);
      routingHashes = Arrays.copyOf(routingHashes, capacity);
      shardHandles = Arrays.copyOf(shardHandles, capacity);
    }
    routingHashes[handle] = StreamHash.hashName(id.stream());
    shardHandles[handle] = new AttemptHandle();
    if (refusedHandles == null && !acceptsAppends) {
      refusedHandles = new BitSet();
    }
    if (refusedHandles != null) {
      refusedHandles.set(handle, !acceptsAppends);
    }
  }

  void listWorkingSet(List<Object> objects) {
    Collections.addAll(objects, this, routingHashes, shardHandles);
  }

  long getRoutingHash(int handle) {
    return routingHashes[handle];
  }

  AttemptHandle getShardHandle(int handle) {
    return shardHandles[handle];
  }

  boolean acceptsAppends(int handle) {
    return refusedHandles == null || !refusedHandles.get(handle);
  }
}
