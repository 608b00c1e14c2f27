package io.epochstream.gateway.session;

import io.epochstream.protocol.RoutingTable;
import io.epochstream.protocol.ShardLeader;
import io.epochstream.protocol.ShardTerm;
import io.epochstream.runtime.Cancellable;
import io.epochstream.shard.state.ShardService;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a node knows about shards. All calls and callbacks are on the shard loop. */
public interface ShardDirectory {
  int getLocalNodeId();

  /** Returns the routes of the local replicas, or null until the node belongs to a cluster. */
  @Nullable RoutingTable getRoutingTable();

  /** Returns the routes of all known shards that overlap {@code region} of the hash space. */
  RoutingTable findRoutes(int region);

  /** Returns the local replica whose range contains {@code hash}, or null. */
  @Nullable ShardService findReplica(long hash);

  /**
   * Returns the leader of each local replica's shard. The node names itself only once it serves
   * requests.
   */
  List<ShardLeader> getLeaders();

  /**
   * Returns whether {@code term} is over for {@code hash}: the local replica knows of a later one,
   * or belongs to another shard.
   */
  boolean hasTermEnded(long hash, ShardTerm term);

  Cancellable addListener(Listener listener);

  /** Receives changes to the directory. */
  interface Listener {
    void onRoutingTableChanged(RoutingTable table);

    void onLeaderChanged(ShardLeader leader);
  }
}
