package io.epochstream.replication;

import com.google.common.net.HostAndPort;
import io.epochstream.runtime.Connection;
import io.epochstream.runtime.ConnectionHandler;
import io.epochstream.runtime.Network;
import io.epochstream.runtime.Service;
import io.epochstream.testsupport.simulation.Scheduler;
import io.epochstream.testsupport.simulation.SimulatedNetwork;
import java.util.function.Function;

/** Addresses a {@link SimulatedNetwork} by node id. */
final class TestNetwork {
  /** The minimum one-way delay. A packet takes up to a quarter more. */
  long latencyNanos = 100_000;

  /** The limit on each direction of later connections, or 0 for none. */
  int bytesPerSecond;

  private final SimulatedNetwork network;

  TestNetwork(Scheduler scheduler) {
    network =
        new SimulatedNetwork(
            scheduler,
            extraDelayNanos ->
                latencyNanos + scheduler.getRandom().nextLong(latencyNanos / 4 + extraDelayNanos));
  }

  static String getHost(int nodeId) {
    return "node" + nodeId;
  }

  static HostAndPort getAddress(int nodeId) {
    return HostAndPort.fromParts(getHost(nodeId), 4437);
  }

  Network createEndpoint(TestLoop loop) {
    Network endpoint = network.createEndpoint(loop.getProcess(), loop);
    return (address, service, handler) ->
        endpoint.connect(address, service, limitRate(loop, handler));
  }

  void acceptPeers(TestLoop loop, Function<Connection, ConnectionHandler> acceptor) {
    network.listen(
        loop.getProcess(),
        Service.PEER,
        loop,
        connection -> limitRate(loop, acceptor.apply(connection)));
  }

  private ConnectionHandler limitRate(TestLoop loop, ConnectionHandler handler) {
    return bytesPerSecond == 0 ? handler : new ThrottledReceiver(loop, handler, bytesPerSecond);
  }

  void block(int senderId, int recipientId) {
    network.getLink(getHost(senderId), getHost(recipientId)).holdPackets();
  }

  void unblock(int senderId, int recipientId) {
    network.getLink(getHost(senderId), getHost(recipientId)).releaseHeldPackets();
  }

  /** Delays each packet between two nodes by a random time of up to {@code extraDelayNanos}. */
  void setLinkConditions(int nodeId, int otherId, double lossProbability, long extraDelayNanos) {
    network
        .getLink(getHost(nodeId), getHost(otherId))
        .setConditions(lossProbability, extraDelayNanos);
    network
        .getLink(getHost(otherId), getHost(nodeId))
        .setConditions(lossProbability, extraDelayNanos);
  }

  void heal() {
    network.releaseHeldPackets();
  }

  void closeConnections(int nodeId) {
    network.resetConnections(getHost(nodeId), /* probability= */ 1);
  }

  /** Drops the packets in flight, and tells neither end. */
  void discardConnections(int nodeId) {
    network.discardConnections(getHost(nodeId));
  }

  long countOpenSockets() {
    return network.getTotalTraffic().connectionCount();
  }

  long getFrameCount() {
    return network.getTotalTraffic().frameCount();
  }

  void resetFrameCount() {
    network.resetTraffic();
  }
}
