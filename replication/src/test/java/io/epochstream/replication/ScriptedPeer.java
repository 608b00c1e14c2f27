package io.epochstream.replication;

import io.epochstream.replication.group.BootWitness;
import io.epochstream.replication.group.Configuration;
import io.epochstream.replication.group.LogLoss;
import io.epochstream.replication.group.LogPosition;
import io.epochstream.replication.peer.FailureDetector;
import io.epochstream.replication.peer.PeerMessage;
import io.epochstream.replication.peer.PeerTransport;
import java.util.ArrayList;
import java.util.List;

/** Substitutes for a node: the test decides which messages of group 0 it sends to node 1. */
final class ScriptedPeer implements PeerTransport.Listener {
  final List<PeerMessage> received = new ArrayList<>();

  /** The term in this peer's probe replies, which by default report an empty log. */
  long reportedTerm;

  Configuration reportedConfiguration = Configuration.NONE;
  LogPosition reportedLast = LogPosition.ORIGIN;
  boolean answersProbes = true;
  boolean retainsSession = true;

  private final TestCluster cluster;
  final TestLoop loop;
  final PeerTransport transport;

  ScriptedPeer(TestCluster cluster, int nodeId) {
    this.cluster = cluster;
    TestNode node = cluster.getNode(nodeId);
    loop = new TestLoop(cluster.scheduler, nodeId);
    node.loop = loop;
    transport =
        new PeerTransport(
            loop,
            node.createNetwork(loop),
            node.clusterId,
            nodeId,
            TestNetwork::getAddress,
            cluster.settings.failureTimeout(),
            BootWitness.createEmpty(),
            this);
    runTick();
  }

  /** Sends {@code message}, and lets the replies arrive. */
  void send(PeerMessage message) {
    transport.send(1, 0, message);
    cluster.runMillis(5);
  }

  <T> List<T> getReceived(Class<T> type) {
    return received.stream().filter(type::isInstance).map(type::cast).toList();
  }

  <T> T awaitNext(Class<T> type) {
    received.clear();
    cluster.waitUntil(type.getSimpleName(), () -> !getReceived(type).isEmpty());
    return getReceived(type).get(0);
  }

  @Override
  public void onMessage(int peerId, int groupId, PeerMessage message) {
    received.add(message);
    if (answersProbes && message instanceof PeerMessage.Probe probe) {
      transport.send(peerId, groupId, createProbeReply(probe));
    }
  }

  PeerMessage.ProbeReply createProbeReply(PeerMessage.Probe probe) {
    return new PeerMessage.ProbeReply(
        probe.nonce(),
        reportedTerm,
        reportedLast,
        0,
        reportedConfiguration,
        reportedConfiguration,
        /* hasState= */ !reportedConfiguration.equals(Configuration.NONE),
        false,
        List.of(),
        LogLoss.NONE);
  }

  @Override
  public void onSessionChange(int peerId) {}

  @Override
  public void onRollback() {}

  private void runTick() {
    if (retainsSession) {
      transport.retainPeer(1);
    }
    transport.runTick();
    loop.schedule(FailureDetector.TICK_NANOS, this::runTick);
  }
}
