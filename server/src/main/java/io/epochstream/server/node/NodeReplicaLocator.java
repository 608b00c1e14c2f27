package io.epochstream.server.node;

import io.epochstream.controller.metadata.ClusterMap;
import io.epochstream.controller.metadata.NodeRecord;
import io.epochstream.controller.metadata.ShardDescriptor;
import io.epochstream.gateway.http.endpoint.ReplicaLocator;
import io.epochstream.protocol.StreamHash;
import io.epochstream.runtime.EventLoop;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/** Locates replicas in this node's copy of the cluster map, which may be stale. */
final class NodeReplicaLocator implements ReplicaLocator {
  private final Node node;
  private final EventLoop shardLoop;
  private final String urlPrefix;

  NodeReplicaLocator(Node node, EventLoop shardLoop, boolean hasTls) {
    this.node = node;
    this.shardLoop = shardLoop;
    urlPrefix = hasTls ? "https://" : "http://";
  }

  @Override
  public void findRedirectTargets(String stream, Consumer<List<String>> callback) {
    long hash = StreamHash.hashName(stream);
    shardLoop.execute(
        () ->
            callback.accept(
                node.getDirectory().findReplica(hash) == null
                        || node.getReplication().isAvoidingLoad()
                    ? listLiveUrls(hash)
                    : List.of()));
  }

  private List<String> listLiveUrls(long hash) {
    ClusterMap map = node.getControlPlane().getMap();
    return map.getShards().stream()
        .filter(shard -> shard.startHash() <= hash && hash < shard.endHash())
        // After a split, the child's descriptor may arrive before the parent's smaller range.
        .max(Comparator.comparingLong(ShardDescriptor::startHash))
        .stream()
        .flatMap(shard -> shard.membership().voters().stream())
        .map(map::findNode)
        .filter(Objects::nonNull)
        .filter(this::isLivePeer)
        .map(peer -> urlPrefix + peer.info().address())
        .toList();
  }

  private boolean isLivePeer(NodeRecord peer) {
    return peer.id() != node.getDirectory().getLocalNodeId()
        && !peer.down()
        && !node.getReplication().getPeers().isPeerSlow(peer.id())
        && !node.getReplication().getPeers().isPeerUnreachable(peer.id());
  }
}
