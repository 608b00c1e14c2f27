package io.epochstream.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.protocol.NodeInfo;
import io.epochstream.protocol.RoutingTable;
import io.epochstream.protocol.ShardRoute;
import io.epochstream.storage.Disk;
import io.epochstream.storage.MemoryDisk;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class InitialPlacementTest {
  @Property(seed = "1", tries = 200)
  void placesReplicasOnDistinctMachines(
      @ForAll @IntRange(min = 3, max = 12) int machineCount,
      @ForAll @IntRange(min = 0, max = 20) int extraNodeCount,
      @ForAll @IntRange(min = 1, max = 64) int shardCount) {
    List<NodeInfo> nodes =
        LoopbackNodes.createNodes(machineCount + extraNodeCount, machineCount, 1000);
    RoutingTable table = InitialPlacement.createRoutingTable("cluster", nodes, 3, shardCount);
    for (ShardRoute shard : table.shards()) {
      assertThat(shard.replicaNodeIds())
          .map(id -> nodes.get(id - 1).machine())
          .hasSize(3)
          .doesNotHaveDuplicates();
      assertThat(table.findShard(shard.startHash())).isEqualTo(shard);
      assertThat(table.findShard(shard.endHash() - 1)).isEqualTo(shard);
    }
    Disk disk = new MemoryDisk();
    NodeIdentity identity = new NodeIdentity(1, table, true);
    identity.writeTo(disk);
    assertThat(NodeIdentity.readFrom(disk)).isEqualTo(identity);
  }
}
