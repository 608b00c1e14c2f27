package io.epochstream.protocol;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.List;

/**
 * A versioned copy of the cluster's placement. It is a cache: each shard is the authority on its
 * own range and leader.
 *
 * @param shards ranges that cover the hash space, in ascending order
 */
public record RoutingTable(
    String clusterId, long version, List<NodeInfo> nodes, List<ShardRoute> shards) {
  public RoutingTable {
    nodes = List.copyOf(nodes);
    shards = List.copyOf(shards);
    long expectedStart = 0;
    for (ShardRoute shard : shards) {
      checkArgument(
          shard.startHash() == expectedStart,
          "shard %s starts at hash %s, expected %s",
          shard.id(),
          shard.startHash(),
          expectedStart);
      expectedStart = shard.endHash();
    }
    checkArgument(
        expectedStart == StreamHash.END,
        "shards end at hash %s, expected %s",
        expectedStart,
        StreamHash.END);
  }

  /** Returns the shard whose range contains {@code hash}. */
  public ShardRoute findShard(long hash) {
    int low = 0;
    int high = shards.size() - 1;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (hash < shards.get(middle).endHash()) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return shards.get(low);
  }
}
