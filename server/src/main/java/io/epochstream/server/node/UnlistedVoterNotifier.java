package io.epochstream.server.node;

import com.google.common.net.HostAndPort;
import io.epochstream.controller.ControlContext;
import io.epochstream.controller.metadata.ShardDescriptor;
import io.epochstream.controller.metadata.Version;
import io.epochstream.controller.network.ControlMessage;
import io.epochstream.replication.group.GroupStatus;
import io.epochstream.replication.group.Membership;

/**
 * Asks the voters of a group without a leader to start their replicas, if the map does not tell
 * them to. Only a leader publishes a descriptor, and a power loss can erase it from all maps. A new
 * voter that has also lost its replica would then never vote. Owned by the shard loop.
 */
final class UnlistedVoterNotifier {
  private final ControlContext context;
  private final LocalReplicas replicas;

  UnlistedVoterNotifier(ControlContext context, LocalReplicas replicas) {
    this.context = context;
    this.replicas = replicas;
  }

  void notifyVoters(GroupStatus status) {
    if (status.leaderId() != 0 || status.role() != GroupStatus.Role.FOLLOWER) {
      return;
    }
    Membership latest = context.replication().getLogs().getLatestMembership(status.shardId());
    ShardDescriptor actual =
        replicas.createDescriptor(Version.INITIAL, status.shardId(), latest, /* generation= */ 0);
    ShardDescriptor listed = context.map().findShard(status.shardId());
    for (int voterId : latest.without(context.nodeId()).voters()) {
      HostAndPort address = context.map().findAddress(voterId);
      boolean isListed =
          listed != null
              && listed.membership().contains(voterId)
              && listed.rangeIndex() >= actual.rangeIndex();
      if (!isListed
          && address != null
          && context.replication().getLogs().isActiveVoter(status.shardId(), voterId)
          && context.replication().getPeers().isPeerAlive(voterId)) {
        context.client().sendRequest(address, new ControlMessage.StartReplica(actual), reply -> {});
      }
    }
  }
}
