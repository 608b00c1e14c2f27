package io.epochstream.replication;

import io.epochstream.replication.peer.PeerTransport;
import io.epochstream.replication.peer.RollbackDetector;
import io.epochstream.replication.raft.NodeContext;
import io.epochstream.replication.replica.Replica;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.HashMap;
import java.util.Map;

/**
 * The disk of a running node, and the part of its memory that its peers can see. Resuming it starts
 * the node under the same boot id, and skips the recovery, as a restored virtual machine would.
 */
final class MemoryImage {
  private final TestCluster cluster;
  private final TestNode node;
  private final TestNode.DiskImage disk;
  private final long bootId;
  private final long handshakeCount;
  private final Map<Integer, RollbackDetector.FrameCounts> countsByPeer = new HashMap<>();

  MemoryImage(TestCluster cluster, TestNode node) throws ReflectiveOperationException {
    this.cluster = cluster;
    this.node = node;
    disk = node.copyDisk();
    bootId = getField(PeerTransport.class, "bootId").getLong(getTransport());
    handshakeCount = getField(PeerTransport.class, "handshakeCount").getLong(getTransport());
    getDetectors()
        .forEach((peerId, detector) -> countsByPeer.put(peerId, detector.getLocalCounts()));
  }

  void resumeNode() throws ReflectiveOperationException {
    node.crash();
    node.restoreDisk(disk);
    cluster.isolateNode(node.id);
    cluster.startNode(node, false);
    getField(PeerTransport.class, "bootId").setLong(getTransport(), bootId);
    getField(PeerTransport.class, "handshakeCount").setLong(getTransport(), handshakeCount);
    for (Map.Entry<Integer, RollbackDetector.FrameCounts> entry : countsByPeer.entrySet()) {
      RollbackDetector detector = new RollbackDetector(0);
      getField(RollbackDetector.class, "sentCount").setLong(detector, entry.getValue().sentCount());
      getField(RollbackDetector.class, "receivedCount")
          .setLong(detector, entry.getValue().receivedCount());
      getDetectors().put(entry.getKey(), detector);
    }
    cluster.runMillis(10);
    Method joinConsensus = Replica.class.getDeclaredMethod("joinConsensus");
    joinConsensus.setAccessible(true);
    joinConsensus.invoke(node.stateMachines.get(0).group);
    cluster.network.heal();
  }

  private PeerTransport getTransport() throws ReflectiveOperationException {
    return ((NodeContext) getField(ReplicationService.class, "node").get(node.service)).transport();
  }

  @SuppressWarnings("unchecked")
  private Map<Integer, RollbackDetector> getDetectors() throws ReflectiveOperationException {
    return (Map<Integer, RollbackDetector>)
        getField(PeerTransport.class, "rollbackDetectors").get(getTransport());
  }

  private static Field getField(Class<?> type, String name) throws NoSuchFieldException {
    Field field = type.getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }
}
