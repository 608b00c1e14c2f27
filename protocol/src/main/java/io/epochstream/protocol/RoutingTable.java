package io.epochstream.protocol;

import java.util.List;

/**
 * The routes of some shards. It is a cache: each shard is the authority on its own range and
 * leader.
 *
 * <p>A node pushes the table of its own replicas to its clients. They request the others by
 * <em>region</em>, which is a fixed share of the hash space, so no message holds a whole cluster.
 *
 * @param nodes the members of those shards
 */
@InternalApi
public record RoutingTable(String clusterId, List<NodeInfo> nodes, List<Entry> entries) {
  public static final int REGION_COUNT = 256;
  private static final long REGION_HASH_COUNT = StreamHash.END / REGION_COUNT;

  /** One shard's route. Of two entries for a shard, the one with the higher version is newer. */
  public record Entry(ShardRoute route, long version) {}

  public RoutingTable {
    nodes = List.copyOf(nodes);
    entries = List.copyOf(entries);
  }

  /** Returns the region that contains {@code hash}. */
  public static int getRegion(long hash) {
    return (int) (hash / REGION_HASH_COUNT);
  }

  public List<ShardRoute> listRoutes() {
    return entries.stream().map(Entry::route).toList();
  }
}
