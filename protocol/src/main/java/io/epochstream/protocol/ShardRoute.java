package io.epochstream.protocol;

import java.util.List;

/**
 * A shard's hash range {@code [startHash, endHash)} and placement.
 *
 * @param replicaNodeIds the voters, with the preferred leader first
 */
@InternalApi
public record ShardRoute(int id, long startHash, long endHash, List<Integer> replicaNodeIds) {
  public boolean containsHash(long hash) {
    return hash >= startHash && hash < endHash;
  }
}
