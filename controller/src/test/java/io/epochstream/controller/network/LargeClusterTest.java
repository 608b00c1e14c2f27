package io.epochstream.controller.network;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import io.epochstream.controller.ClusterFounder;
import io.epochstream.protocol.NodeInfo;
import io.epochstream.runtime.EventLoop;
import io.epochstream.testsupport.KnownIssues;
import io.epochstream.testsupport.simulation.Scheduler;
import io.epochstream.testsupport.simulation.SimulatedProcess;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Control requests among 3,000 nodes, whose TLS handshakes take most of their time. */
class LargeClusterTest {
  private final Scheduler scheduler = new Scheduler(1);
  private final EventLoop loop = new SimulatedProcess(scheduler, "all", 0).createLoop();
  private final HandshakeNetwork network = new HandshakeNetwork(loop);
  private final List<NodeInfo> nodes =
      IntStream.rangeClosed(1, 3000)
          .mapToObj(id -> new NodeInfo(id, HostAndPort.fromParts("host", id), "machine" + id, ""))
          .toList();
  private final ControlClient firstClient =
      new ControlClient(loop, network.createEndpoint(nodes.get(0).address()), "");

  @Test
  void ownHandshakesDoNotTimeOutTheMembers() {
    ControlMessage accepted = new ControlMessage.Accepted();
    nodes.forEach(node -> serveRequests(node, (request, callback) -> callback.accept(accepted)));
    Map<Integer, ControlMessage> replies = new HashMap<>();

    loop.execute(
        () ->
            firstClient.sendToAll(
                nodes, node -> new ControlMessage.Ping(node.id()), replies::putAll));

    assertThat(scheduler.runUntil(() -> !replies.isEmpty(), Duration.ofMinutes(1))).isTrue();
    assertThat(replies.values()).hasSize(nodes.size()).containsOnly(accepted);
  }

  @Test
  void joinsDoNotOverloadTheFounder() {
    ClusterFounder founder = startFounding(nodes.size());

    scheduler.runUntil(() -> !founder.listMembers().isEmpty(), Duration.ofMinutes(20));
    assertThat(founder.listMembers()).as(founder.describeProgress()).hasSize(nodes.size());
  }

  @Test
  void foundingEndsSoonAfterASilentSeedHasStarted() throws Exception {
    ClusterFounder founder = startFounding(3);
    network.setHandler(nodes.get(0).address(), (request, callback) -> {});
    scheduler.runUntil(() -> false, Duration.ofMinutes(5));

    serveRequests(nodes.get(0), founder);
    scheduler.runUntil(() -> false, Duration.ofSeconds(15));

    KnownIssues.expectFailure(
        "A node waits up to 3 minutes after a silent seed has started",
        "size: 3",
        () -> assertThat(founder.listMembers()).hasSize(3));
  }

  private ClusterFounder startFounding(int nodeCount) {
    ClusterFounder founder = new ClusterFounder(firstClient, "id", nodes.get(0), nodeCount, 3);
    serveRequests(nodes.get(0), founder);
    List<HostAndPort> seeds = nodes.stream().limit(3).map(NodeInfo::address).toList();
    for (NodeInfo node : nodes.subList(1, nodeCount)) {
      serveRequests(
          node, (request, callback) -> callback.accept(new ControlMessage.Unavailable("waiting")));
      new JoinClient(
              loop,
              network.createEndpoint(node.address()),
              node,
              "",
              seeds,
              new MemoryEnlistment(),
              reply -> {})
          .start();
    }
    return founder;
  }

  private void serveRequests(NodeInfo node, ControlSession.RequestHandler handler) {
    network.setHandler(
        node.address(),
        (request, callback) -> {
          if (request instanceof ControlMessage.Identify) {
            callback.accept(new ControlMessage.Identified(""));
          } else {
            handler.handleRequest(request, callback);
          }
        });
  }

  private static final class MemoryEnlistment implements Enlistment {
    private String storedId = "";

    @Override
    public String getClusterId() {
      return storedId;
    }

    @Override
    public void storeClusterId(String clusterId) {
      storedId = clusterId;
    }
  }
}
